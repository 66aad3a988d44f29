//! Recognizes a runner without executing it.

use object::{Architecture, BinaryFormat, Object, ObjectSection};
use syncsim_runner::protocol::{MARKER_SECTION_NAME, PROTOCOL_VERSION};

use crate::ExecutorError::{self, IncompatibleHost, InvalidInput};

const WASM_PLATFORM: &str = "wasm32";

pub struct RunnerFile {
    pub platform: String,
    pub protocol_version: u32,
}

impl RunnerFile {
    pub fn inspect(bytes: &[u8]) -> Result<Self, ExecutorError> {
        let file = object::File::parse(bytes).map_err(|_| {
            InvalidInput(
                "not a build or runner; expected a project directory or a file from `syncsim build`"
                    .into(),
            )
        })?;
        let marker = (file.section_by_name(MARKER_SECTION_NAME))
            .and_then(|section| section.data().ok()?.first_chunk())
            .ok_or_else(|| {
                InvalidInput("not a runner; its `main` must be from `syncsim::define_main!`".into())
            })?;
        let architecture = match file.architecture() {
            Architecture::X86_64 => "x86_64",
            Architecture::Aarch64 => "aarch64",
            _ => "unknown",
        };
        Ok(Self {
            platform: match file.format() {
                BinaryFormat::Wasm => WASM_PLATFORM.into(),
                BinaryFormat::MachO => format!("{architecture}-macos"),
                _ => format!("{architecture}-linux"),
            },
            protocol_version: u32::from_le_bytes(*marker),
        })
    }

    pub fn is_wasm(&self) -> bool {
        self.platform == WASM_PLATFORM
    }

    /// Checks that this host and this version of syncsim can start the runner.
    pub fn check_compatibility(&self) -> Result<(), ExecutorError> {
        if !(1..=PROTOCOL_VERSION).contains(&self.protocol_version) {
            return Err(IncompatibleHost(format!(
                "the runner has protocol version {}, but this syncsim has version \
                 {PROTOCOL_VERSION}; rebuild the engine, or use the syncsim that built it",
                self.protocol_version
            )));
        }
        let host_platform = format!("{}-{}", std::env::consts::ARCH, std::env::consts::OS);
        if !self.is_wasm() && self.platform != host_platform {
            return Err(IncompatibleHost(format!(
                "the build is for {}, but this host is {host_platform}; builds from \
                 `syncsim build --target wasm` run on every platform",
                self.platform
            )));
        }
        Ok(())
    }
}
