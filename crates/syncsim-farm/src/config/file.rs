//! Reading and writing of configuration files.

use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use syncsim_runner::text_file::read_text_file;

use super::invalid_setting::InvalidSetting;
use crate::registry::Certificate;

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot {operation} {}: {error}", path.display())]
    Io {
        operation: &'static str,
        path: PathBuf,
        error: io::Error,
    },
    #[error("invalid file {}: {message}", path.display())]
    Invalid { path: PathBuf, message: String },
    #[error(
        "private key {} has mode {mode:o}, so other users can access it; run chmod 600 on it",
        path.display()
    )]
    ExposedKey { path: PathBuf, mode: u32 },
    #[error("cannot create a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
    #[error(transparent)]
    Authority(#[from] crate::authority::error::AuthorityError),
}

impl ConfigError {
    pub(crate) fn from_io(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::Io {
            operation,
            path: path.to_owned(),
            error,
        }
    }

    pub(crate) fn from_message(path: &Path, message: impl ToString) -> Self {
        Self::Invalid {
            path: path.to_owned(),
            message: message.to_string(),
        }
    }
}

pub trait ConfigFile: Serialize + DeserializeOwned {
    /// Returns the first invalid value.
    fn validate(&self) -> Result<(), InvalidSetting>;

    /// Makes relative paths relative to `directory`.
    fn resolve_paths(&mut self, directory: &Path);

    /// Reads and validates the file, and makes its paths absolute.
    fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = read_toml(path)?;
        config
            .validate()
            .map_err(|message| ConfigError::from_message(path, message))?;
        let path = std::path::absolute(path).map_err(ConfigError::from_io("resolve", path))?;
        config.resolve_paths(path.parent().unwrap_or(&path));
        Ok(config)
    }

    /// Replaces an existing file durably. The caller syncs a new one, together with the other new files.
    fn save(&self, path: &Path) -> Result<(), ConfigError> {
        self.validate()
            .map_err(|message| ConfigError::from_message(path, message))?;
        let text = toml::to_string(self).map_err(|error| ConfigError::from_message(path, error))?;
        write_file(path, &text, PUBLIC_MODE)
    }
}

/// The limit of a configuration, certificate, key or registry.
const MAX_FILE_BYTES: usize = 8 << 20;
pub(crate) const PUBLIC_MODE: u32 = 0o644;
pub(crate) const PRIVATE_MODE: u32 = 0o600;

pub(crate) fn read_text(path: &Path) -> Result<String, ConfigError> {
    let text = read_text_file(path, MAX_FILE_BYTES).map_err(ConfigError::from_io("read", path))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

pub(crate) fn read_certificate(path: &Path) -> Result<Certificate, ConfigError> {
    Certificate::try_from(read_text(path)?).map_err(|error| ConfigError::from_message(path, error))
}

pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    toml::from_str(&read_text(path)?).map_err(|error| ConfigError::from_message(path, error))
}

/// Replaces the file atomically. No other user can open it before it has its `mode`.
pub(crate) fn write_file(path: &Path, text: &str, mode: u32) -> Result<(), ConfigError> {
    // After a power loss, an unsynced replacement can be empty.
    let durability = match path.try_exists() {
        Ok(false) => Durability::Deferred,
        _ => Durability::Immediate,
    };
    replace_file(path, text, mode, durability)
}

/// When a written file survives a power loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Durability {
    Immediate,
    /// The caller syncs all files together.
    Deferred,
}

/// Like [`write_file`], with a choice of `durability`.
pub(crate) fn replace_file(
    path: &Path,
    text: &str,
    mode: u32,
    durability: Durability,
) -> Result<(), ConfigError> {
    let write = || {
        let directory = path.parent().unwrap_or(path);
        std::fs::create_dir_all(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(text.as_bytes())?;
        file.as_file()
            .set_permissions(PermissionsExt::from_mode(mode))?;
        if durability == Durability::Immediate {
            file.as_file().sync_all()?;
        }
        file.persist(path)?;
        if durability == Durability::Immediate {
            std::fs::File::open(directory)?.sync_all()?;
        }
        Ok(())
    };
    write().map_err(ConfigError::from_io("write", path))
}
