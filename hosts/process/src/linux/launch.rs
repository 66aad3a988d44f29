//! Starts the main process of a node: its initial files, its environment and its descriptors.

use std::collections::BTreeMap;

use syncsim_core::engine::file_system::{Access, OpenMode};
use syncsim_core::engine::overlay::{create_durable_directory, get_parent};
use syncsim_core::engine::{Context, SyncScope};

use crate::linux::image::ImageEntry;
use crate::linux::kernel::description::{Channel, DescriptionId, Device, Object, Peer, Socket};
use crate::linux::kernel::error::CallResult;
use crate::linux::kernel::file_tree::VOLATILE_DIRECTORIES;
use crate::linux::kernel::loading::Invocation;
use crate::linux::kernel::process::{Descriptor, Process};
use crate::linux::kernel::state::Kernel;
use crate::linux::kernel::synthetic_file::HOME_DIRECTORY;
use crate::manifest::{PROJECT_DIRECTORY, Program, normalize_path};

const DEFAULT_ENVIRONMENT: [(&str, &str); 8] = [
    // Threads never contend for an arena here, and each further one costs page faults.
    (
        "GLIBC_TUNABLES",
        "glibc.malloc.arena_max=1:glibc.malloc.tcache_count=256",
    ),
    ("HOME", HOME_DIRECTORY),
    ("LANG", "C.UTF-8"),
    ("PATH", "/app/bin:/usr/local/bin:/usr/bin:/bin"),
    // Otherwise each empty disk would get a copy of the project's bytecode.
    ("PYTHONDONTWRITEBYTECODE", "1"),
    ("PYTHONUNBUFFERED", "1"),
    ("TZ", "UTC0"),
    ("USER", "user"),
];

/// Replaces each `${name}` in `text` whose name is in `variables`.
fn expand_variables(text: &str, variables: &BTreeMap<String, String>) -> String {
    let mut parts = text.split("${");
    let mut result = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        match part
            .split_once('}')
            .and_then(|(name, rest)| Some([variables.get(name)?, rest]))
        {
            Some(replacement) => result.extend(replacement),
            None => result.extend(["${", part]),
        }
    }
    result
}

/// Removes all that is beneath `directory`. After a storage error, the rest stays.
fn remove_entries(context: &mut Context<'_>, directory: &str) -> CallResult<()> {
    for name in context.list_directory(directory)? {
        let path = format!("{directory}/{name}");
        if context.get_path_metadata(&path)?.is_directory {
            remove_entries(context, &path)?;
            context.remove_directory(&path)?;
        } else {
            context.remove_file(&path)?;
        }
    }
    Ok(())
}

impl Kernel {
    /// Empties the directories that Linux keeps in memory, unless another node of the device is running.
    pub fn clear_volatile_directories(&self, context: &mut Context<'_>) -> CallResult<()> {
        if !self.shares_device() {
            for directory in VOLATILE_DIRECTORIES {
                // A disk lacks each of them until a program creates an entry there.
                if (context.get_path_metadata(directory)).is_ok_and(|entry| entry.is_directory) {
                    remove_entries(context, directory)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the socket that the process has as descriptor 3.
    pub fn launch_program(
        &mut self,
        context: &Context<'_>,
        program: &Program,
        variables: &BTreeMap<String, String>,
    ) -> CallResult<DescriptionId> {
        let mut environment = BTreeMap::from(DEFAULT_ENVIRONMENT);
        environment.extend(
            (program.environment.iter()).map(|(name, value)| (name.as_str(), value.as_str())),
        );
        let assignments = environment
            .iter()
            .map(|(name, value)| format!("{name}={value}"));
        let expand = |text: &str| expand_variables(text, variables).into_bytes();
        let process_id = self.allocate_process_id();
        let loaded = self.load_program(
            context,
            process_id,
            Invocation {
                working_directory: PROJECT_DIRECTORY.into(),
                path: program.command[0].clone(),
                arguments: program.command.iter().map(|word| expand(word)).collect(),
                environment: assignments.map(|assignment| expand(&assignment)).collect(),
            },
        )?;
        let mut process = Process::new(loaded.memory, process_id, PROJECT_DIRECTORY.into());
        process.start_time = self.now;
        process.executable_path = loaded.executable_path;
        let ids = [
            (Object::Device(Device::Null), libc::O_RDONLY),
            (
                Object::Pipe(Channel::connect_to(Peer::Output)),
                libc::O_WRONLY,
            ),
            (
                Object::Pipe(Channel::connect_to(Peer::Output)),
                libc::O_WRONLY,
            ),
            (
                Object::Socket(Socket::create_paired(libc::SOCK_STREAM, Peer::Driver)),
                libc::O_RDWR,
            ),
        ]
        .map(|(object, flags)| self.add_description(object, flags));
        for description in ids {
            self.get_description(description).reference_count += 1;
            process.descriptors.push(Some(Descriptor {
                description,
                closes_on_exec: false,
            }));
        }
        self.processes.insert(process_id, process);
        self.add_thread(process_id, loaded.thread);
        Ok(ids[3])
    }

    /// Copies each directory of `initial_files` that the disk lacks. A crash leaves all or nothing.
    pub fn install_initial_files(
        &self,
        context: &mut Context<'_>,
        program: &Program,
    ) -> CallResult<()> {
        for (target, source) in &program.initial_files {
            let target = normalize_path(PROJECT_DIRECTORY, target);
            // It exists until the rename is durable, so the next start completes an interrupted copy.
            let staging_directory = format!("{target}.initial");
            if context.get_path_metadata(&target).is_err() {
                let staging_path = format!("{staging_directory}/copy");
                create_durable_directory(context, get_parent(&target))?;
                if context.get_path_metadata(&staging_directory).is_err() {
                    context.create_directory(&staging_directory)?;
                }
                self.copy_tree(
                    context,
                    &normalize_path(PROJECT_DIRECTORY, source),
                    &staging_path,
                )?;
                context.try_sync_blocking(SyncScope::All)?;
                context.rename_path(&staging_path, &target)?;
            }
            if context.get_path_metadata(&staging_directory).is_ok() {
                context.try_sync_blocking(SyncScope::All)?;
                context.remove_directory(&staging_directory)?;
            }
        }
        Ok(())
    }

    fn copy_tree(&self, context: &mut Context<'_>, source: &str, target: &str) -> CallResult<()> {
        let image = &self.settings.image;
        if let Some(ImageEntry::File(file)) = image.find_entry(source) {
            let handle = context.open_path(target, Access::Write, OpenMode::CreateOrTruncate)?;
            context.write_handle(handle, 0, &file.read_bytes(0, file.length))?;
            return Ok(context.close_handle(handle)?);
        }
        if context.get_path_metadata(target).is_err() {
            context.create_directory(target)?;
        }
        for name in image.list_names(source) {
            self.copy_tree(
                context,
                &format!("{source}/{name}"),
                &format!("{target}/{name}"),
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_known_variables_are_expanded_and_only_once() {
        let variables = BTreeMap::from([("a".into(), "${b}".into()), ("b".into(), "2".into())]);
        assert_eq!(
            expand_variables("${a}-${b}${c}${b", &variables),
            "${b}-2${c}${b"
        );
    }
}
