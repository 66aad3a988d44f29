//! Reads the command line of a JVM, and chooses the options that make its starts and its idle time cheap.
//! journal/jvm-clients.md has the gain of each, and the options that lost.

use std::collections::BTreeSet;
use std::ops::Range;

use syncsim_process::manifest::{PROJECT_DIRECTORY, Program, normalize_path};

use super::file_set::FileSet;
use super::runtime::run_query;

/// The variables from which the launcher or the VM reads further options.
const OPTION_VARIABLES: [&str; 3] = ["JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"];
const CLASS_PATH_OPTIONS: [&str; 3] = ["-cp", "-classpath", "--class-path"];
/// The other options of the launcher whose value is the next argument.
const SEPARATE_VALUE_OPTIONS: [&str; 12] = [
    "-p",
    "--module-path",
    "--upgrade-module-path",
    "--add-modules",
    "--limit-modules",
    "--add-exports",
    "--add-opens",
    "--add-reads",
    "--patch-module",
    "--enable-native-access",
    "--source",
    "-d",
];
/// With one of these, the user has chosen an archive, or the VM cannot use one.
const ARCHIVE_CONFLICTS: [&str; 9] = [
    "-Xshare",
    "-XX:SharedArchiveFile",
    "-XX:ArchiveClassesAtExit",
    "-XX:AOT",
    "-Xbootclasspath",
    "-javaagent",
    "--patch-module",
    "--limit-modules",
    "--upgrade-module-path",
];

const COLLECTOR_OPTIONS: [&str; 7] = [
    "UseSerialGC",
    "UseParallelGC",
    "UseG1GC",
    "UseZGC",
    "UseShenandoahGC",
    "UseEpsilonGC",
    "AggressiveHeap",
];

/// Options that are added together, unless one of the user's contains one of `conflicts`.
struct OptionGroup {
    options: &'static [&'static str],
    conflicts: &'static [&'static str],
}

/// None changes a library's behavior, the maximum heap size, a stack size or the number of processors.
const OPTION_GROUPS: [OptionGroup; 4] = [
    // Only tools outside the process read the counters, and the timers only free the VM's own memory.
    OptionGroup {
        options: &[
            "-XX:-UsePerfData",
            "-XX:GuaranteedSafepointInterval=0",
            "-XX:AsyncDeflationInterval=0",
            "-XX:GuaranteedAsyncDeflationInterval=3600000",
            "-XX:ServiceThreadCleanupInterval=0",
            // The archive's pages then stay shared between the nodes.
            "-XX:ArchiveRelocationMode=0",
        ],
        conflicts: &[],
    },
    // One thread runs at a time, so a concurrent collector only adds threads and timers.
    OptionGroup {
        options: &["-XX:+UseSerialGC"],
        conflicts: &COLLECTOR_OPTIONS,
    },
    OptionGroup {
        options: &["-XX:InitialHeapSize=8m", "-XX:NewSize=4m"],
        conflicts: &["GC", "-Xm", "Heap", "NewSize", "NewRatio", "RAM"],
    },
    // No node lives long enough, in CPU time, to repay the optimizing compiler. Threads switch only at system
    // calls, so a compilation in the background would begin only after the loop that needs it has ended.
    OptionGroup {
        options: &[
            "-XX:TieredStopAtLevel=1",
            "-XX:-BackgroundCompilation",
            "-XX:CompileThresholdScaling=5",
            "-XX:C1MaxInlineSize=8",
        ],
        conflicts: &["Tiered", "JVMCI", "CompilationMode", "-Xint", "-Xcomp"],
    },
];
/// Some of the options above need it.
const UNLOCK_OPTION: &str = "-XX:+UnlockDiagnosticVMOptions";
/// The user's options, which follow, are checked as strictly as without `UNLOCK_OPTION`.
const LOCK_OPTION: &str = "-XX:-UnlockDiagnosticVMOptions";

/// Returns the names of the flags of the VM `java`, a path that a guest sees. Each release lacks some of ours.
pub fn list_vm_flags(files: &FileSet, java: &str) -> BTreeSet<String> {
    let arguments = [UNLOCK_OPTION, "-XX:+PrintFlagsFinal", "-version"];
    let [text, _] = run_query(files, &files.get_host_path(java), &arguments);
    // A line has the type, the name, `=` and the value.
    let lines = text.lines().filter(|line| line.contains("= "));
    lines
        .filter_map(|line| line.split_whitespace().nth(1))
        .map(str::to_owned)
        .collect()
}

/// Returns `NAME` for `-XX:+NAME`, `-XX:-NAME` and `-XX:NAME=VALUE`.
fn get_flag_name(option: &str) -> &str {
    let text = option
        .trim_start_matches("-XX:")
        .trim_start_matches(['+', '-']);
    text.split_once('=').map_or(text, |(name, _)| name)
}

/// What the command and the variables of a `java` program say.
pub struct JavaCommand {
    /// The user's options for the VM, from the command and the variables.
    options: Vec<String>,
    /// The arguments of the command that are options, without those of the class path.
    option_ranges: Vec<Range<usize>>,
    /// The index of the argument that is the class path, or the file of `-jar`.
    class_path_index: Option<usize>,
}

impl JavaCommand {
    /// Returns `None` for another program, or if a file or an engine option may add options that are unknown here.
    pub fn parse(program: &Program) -> Option<Self> {
        program.command[0].ends_with("/bin/java").then_some(())?;
        let values = OPTION_VARIABLES
            .iter()
            .filter_map(|name| program.environment.get(*name));
        let mut command = Self {
            options: values
                .flat_map(|value| value.split_whitespace())
                .map(str::to_owned)
                .collect(),
            option_ranges: Vec::new(),
            class_path_index: None,
        };
        let mut index = 1;
        while let Some(argument) = program.command.get(index).map(String::as_str) {
            if argument == "-jar" || CLASS_PATH_OPTIONS.contains(&argument) {
                command.class_path_index =
                    Some(index + 1).filter(|&next| next < program.command.len());
                index += 2;
                if argument == "-jar" {
                    break;
                }
            } else if argument.starts_with(['-', '@', '$'])
                && !["-m", "--module"].contains(&argument)
            {
                let length = 1 + usize::from(SEPARATE_VALUE_OPTIONS.contains(&argument));
                command.options.push(argument.into());
                command
                    .option_ranges
                    .push(index..program.command.len().min(index + length));
                index += length;
            } else {
                break;
            }
        }
        let is_opaque = |option: &String| {
            ["@", "-XX:Flags=", "-XX:VMOptionsFile="]
                .iter()
                .any(|prefix| option.starts_with(prefix))
                || option.contains("${") && !option.starts_with("-D")
        };
        (!command.options.iter().any(is_opaque)).then_some(command)
    }

    /// Returns the options to put before the user's, for a VM that has `flag_names`.
    pub fn choose_options(&self, flag_names: &BTreeSet<String>) -> Vec<String> {
        let vm_options = Vec::from_iter(
            self.options
                .iter()
                .filter(|option| option.starts_with("-X")),
        );
        let groups = OPTION_GROUPS.iter().filter(|group| {
            let is_conflict =
                |option: &&String| group.conflicts.iter().any(|text| option.contains(text));
            !vm_options.iter().any(is_conflict)
        });
        // The variables' options precede ours, and would lose to them.
        let is_set = |name| {
            vm_options
                .iter()
                .any(|option| get_flag_name(option) == name)
        };
        let options = groups
            .flat_map(|group| group.options)
            .filter(|option| !is_set(get_flag_name(option)));
        let lock_option = (!is_set(get_flag_name(LOCK_OPTION))).then_some(&LOCK_OPTION);
        let options = [&UNLOCK_OPTION]
            .into_iter()
            .chain(options)
            .chain(lock_option);
        let known_options = options.filter(|option| flag_names.contains(get_flag_name(option)));
        known_options.map(|&option| option.to_owned()).collect()
    }

    pub fn allows_archive(&self) -> bool {
        let is_conflict = |option: &String| {
            ARCHIVE_CONFLICTS
                .iter()
                .any(|prefix| option.starts_with(prefix))
        };
        !self.options.iter().any(is_conflict)
    }

    /// Replaces each `DIRECTORY/*` of the class path by the directory's JAR files. The launcher lists them in an
    /// unspecified order, which differs between starts here, and an archive is valid for only one order.
    pub fn expand_class_path(&self, program: &mut Program, files: &FileSet) {
        let Some(class_path) = self
            .class_path_index
            .map(|index| &mut program.command[index])
        else {
            return;
        };
        let entries = class_path.split(':').flat_map(|entry| {
            let prefix = entry
                .strip_suffix('*')
                .filter(|prefix| prefix.is_empty() || prefix.ends_with('/'));
            let jar_paths = Vec::from_iter(prefix.into_iter().flat_map(|prefix| {
                let names =
                    Vec::from_iter(files.list_files(&normalize_path(PROJECT_DIRECTORY, prefix)));
                let is_jar = |name: &&str| {
                    !name.contains('/') && (name.ends_with(".jar") || name.ends_with(".JAR"))
                };
                names
                    .into_iter()
                    .filter(is_jar)
                    .map(move |name| format!("{prefix}{name}"))
            }));
            if jar_paths.is_empty() {
                vec![entry.to_owned()]
            } else {
                jar_paths
            }
        });
        *class_path = Vec::from_iter(entries).join(":");
    }

    /// Returns the arguments for the VM that writes the archive. An archive may cover a prefix of the class path,
    /// and cannot cover a directory.
    pub fn list_dump_arguments(&self, program: &Program, files: &FileSet) -> Vec<String> {
        let ranges = self.option_ranges.iter().cloned();
        let mut arguments =
            Vec::from_iter(ranges.flat_map(|range| &program.command[range]).cloned());
        let class_path = self
            .class_path_index
            .map_or("", |index| &program.command[index]);
        let entries = class_path.split(':');
        let jar_paths =
            entries.take_while(|entry| files.has_file(&normalize_path(PROJECT_DIRECTORY, entry)));
        arguments.push(format!(
            "-Djava.class.path={}",
            Vec::from_iter(jar_paths).join(":")
        ));
        arguments
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_program(arguments: &str) -> Program {
        let words = ["/jdk/bin/java"]
            .into_iter()
            .chain(arguments.split_whitespace());
        Program {
            command: words.map(str::to_owned).collect(),
            ..Program::default()
        }
    }

    fn choose_all_options(program: &Program) -> String {
        let options = OPTION_GROUPS
            .iter()
            .flat_map(|group| group.options)
            .chain([&UNLOCK_OPTION]);
        let flag_names = options
            .map(|option| get_flag_name(option).to_owned())
            .collect();
        JavaCommand::parse(program)
            .unwrap()
            .choose_options(&flag_names)
            .join(" ")
    }

    #[test]
    fn option_of_the_user_removes_ours_that_conflicts() {
        for (user_option, our_option) in [
            ("-XX:+UseG1GC", "UseSerialGC"),
            ("-Xmx6m", "InitialHeapSize"),
            ("-XX:-TieredCompilation", "TieredStopAtLevel"),
            ("-XX:+UsePerfData", "UsePerfData"),
            (UNLOCK_OPTION, LOCK_OPTION),
        ] {
            // After the main class, it is an argument of the program.
            let mut program =
                create_program(&format!("--add-opens a/b=c -cp a.jar Main {user_option}"));
            assert!(
                choose_all_options(&program).contains(our_option),
                "{user_option}"
            );
            program
                .environment
                .insert("JAVA_TOOL_OPTIONS".into(), user_option.into());
            assert!(
                !choose_all_options(&program).contains(our_option),
                "{user_option}"
            );
            let program =
                create_program(&format!("--add-opens a/b=c -cp a.jar {user_option} Main"));
            assert!(
                !choose_all_options(&program).contains(our_option),
                "{user_option}"
            );
        }
    }

    #[test]
    fn flag_that_the_vm_lacks_is_not_passed() {
        let command = JavaCommand::parse(&create_program("Main")).unwrap();
        assert_eq!(
            command.choose_options(&["UseSerialGC".into()].into()),
            ["-XX:+UseSerialGC"]
        );
    }

    #[test]
    fn command_with_unknown_options_is_left_unchanged() {
        for arguments in [
            "@options Main",
            "${flags} Main",
            "-XX:+Use${collector} Main",
        ] {
            assert!(
                JavaCommand::parse(&create_program(arguments)).is_none(),
                "{arguments}"
            );
        }
        for arguments in ["-Dmode=${mode} Main", "-jar a.jar ${mode} @file"] {
            assert!(
                JavaCommand::parse(&create_program(arguments)).is_some(),
                "{arguments}"
            );
        }
    }

    #[test]
    fn archive_covers_the_sorted_jar_files_before_the_first_directory() {
        let mut files = FileSet::new("/project".as_ref());
        for path in [
            "lib/b.jar",
            "lib/a.jar",
            "lib/c.so",
            "lib/d/e.jar",
            "classes/Main.class",
            "z.jar",
        ] {
            files.add_bytes(format!("/app/{path}"), Vec::new());
        }
        let mut program = create_program("-ea -cp lib/*:classes:z.jar:absent/* Main lib/*");
        let command = JavaCommand::parse(&program).unwrap();
        command.expand_class_path(&mut program, &files);
        assert_eq!(
            program.command[3..],
            [
                "lib/a.jar:lib/b.jar:classes:z.jar:absent/*",
                "Main",
                "lib/*"
            ]
        );
        assert_eq!(
            command.list_dump_arguments(&program, &files),
            ["-ea", "-Djava.class.path=lib/a.jar:lib/b.jar"]
        );
    }
}
