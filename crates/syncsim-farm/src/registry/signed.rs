//! A registry with its signature: the content of `registry.json`.

use std::path::Path;

use serde::{Deserialize, Serialize};

use super::{Certificate, Registry};
use crate::config::ConfigError;
use crate::config::file::read_text;
use crate::document::Document;
use crate::id::{ClusterId, Digest};

const FORMAT_VERSION: u32 = 1;
/// Keeps the signature of a registry from being valid for anything else that the key signs.
const SIGNATURE_CONTEXT: &str = "syncsim registry\n";

#[derive(Serialize, Deserialize)]
struct RegistryFile {
    format_version: u32,
    content: Document,
    #[serde(with = "hex")]
    signature: Vec<u8>,
}

#[derive(Debug, thiserror::Error)]
pub enum RegistryError {
    #[error("the registry is not valid JSON: {0}")]
    Json(#[from] serde_json::Error),
    #[error("the registry has format version {0}, but this program reads {FORMAT_VERSION}")]
    FormatVersion(u32),
    #[error("the registry does not have the signature of its authority")]
    Signature,
}

/// A registry that its own last authority has signed. `is_trusted_by` tells whether that
/// authority is the farm's.
#[derive(Clone, Debug)]
pub struct SignedRegistry {
    pub content: Registry,
    text: String,
}

impl SignedRegistry {
    pub(crate) fn sign(
        content: Registry,
        key: &impl rcgen::SigningKey,
    ) -> Result<Self, rcgen::Error> {
        let document = Document::from_value(&content);
        let file = RegistryFile {
            format_version: FORMAT_VERSION,
            signature: key.sign(&create_message(&document))?,
            content: document,
        };
        let text = serde_json::to_string(&file).expect("the file has string keys only");
        Ok(Self { content, text })
    }

    pub fn parse(text: String) -> Result<Self, RegistryError> {
        let file: RegistryFile = serde_json::from_str(&text)?;
        if file.format_version != FORMAT_VERSION {
            return Err(RegistryError::FormatVersion(file.format_version));
        }
        let content: Registry = file.content.parse()?;
        // Without the first condition, any holder's certificate could pose as the next authority.
        let is_chain = (content.authorities.windows(2))
            .all(|pair| pair[1].is_authority && pair[0].has_issued(&pair[1]));
        let message = create_message(&file.content);
        match content.authorities.last() {
            Some(authority) if is_chain && authority.has_signed(&message, &file.signature) => {
                Ok(Self { content, text })
            }
            _ => Err(RegistryError::Signature),
        }
    }

    /// Returns `None` if there is no file at `path`.
    pub(crate) fn load(path: &Path) -> Result<Option<Self>, ConfigError> {
        if !path.exists() {
            return Ok(None);
        }
        let registry = Self::parse(read_text(path)?).map_err(|error| {
            let message = format!(
                "{error}; replace it with an intact copy from another directory of the farm"
            );
            ConfigError::from_message(path, message)
        })?;
        Ok(Some(registry))
    }

    pub fn as_str(&self) -> &str {
        &self.text
    }

    pub(crate) fn get_authority(&self) -> &Certificate {
        (self.content.authorities.last()).expect("a signed registry has an authority")
    }

    /// Returns whether `authority` of farm `cluster_id`, or a successor of it, has signed this.
    pub(crate) fn is_trusted_by(&self, cluster_id: ClusterId, authority: &Certificate) -> bool {
        let mut authorities = self.content.authorities.iter();
        self.content.cluster_id == cluster_id
            && authorities.any(|other| other.has_same_key(authority))
    }

    /// Returns whether a process that has `known` must replace it with this registry.
    pub(crate) fn replaces(&self, known: &Self) -> bool {
        self.is_trusted_by(known.content.cluster_id, known.get_authority())
            && self.content.supersedes(&known.content)
    }

    /// Returns a short text that differs between any two registries.
    pub(crate) fn compute_tag(&self) -> String {
        let digest = Digest::from_content(self.text.as_bytes()).to_string();
        format!("{}-{}", self.content.version, &digest[..16])
    }
}

fn create_message(content: &Document) -> Vec<u8> {
    [SIGNATURE_CONTEXT, content.as_str()].concat().into_bytes()
}
