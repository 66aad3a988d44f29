//! Finds a `${name}` that the host would leave as it is, which is usually a misspelled option.

use std::collections::BTreeMap;

use syncsim_process::manifest::Program;

/// The variable that the host defines besides the options.
const HOST_NAME_VARIABLE: &str = "host_name";
/// The argument after one of these is a script, whose language may expand `${name}` itself.
const SCRIPT_FLAGS: [&str; 6] = ["-c", "-e", "-ec", "-euc", "-p", "--eval"];

/// Returns the first name in `program` that is neither one of `options` nor a script's own variable.
pub fn find_undefined_variable<'a>(
    program: &'a Program,
    options: &BTreeMap<String, String>,
) -> Option<&'a str> {
    let is_script =
        |index: usize| index > 0 && SCRIPT_FLAGS.contains(&&*program.command[index - 1]);
    let arguments = program.command.iter().enumerate();
    let texts = (arguments.map(|(index, text)| (text, is_script(index))))
        .chain(program.environment.values().map(|text| (text, false)));
    let is_script_variable = |name: &str, script: &str| {
        let words = script.split(|character| !is_name_character(character));
        let reference_count = list_names(script).filter(|other| *other == name).count();
        program.environment.contains_key(name)
            || !name.contains(char::is_lowercase)
            || words.filter(|word| *word == name).count() > reference_count
    };
    texts.into_iter().find_map(|(text, is_script)| {
        list_names(text).find(|&name| {
            let is_defined = name == HOST_NAME_VARIABLE || options.contains_key(name);
            !(is_defined || is_script && is_script_variable(name, text))
        })
    })
}

fn is_name_character(character: char) -> bool {
    character.is_alphanumeric() || "_-".contains(character)
}

/// An expression such as `${name:-default}` is no name.
fn list_names(text: &str) -> impl Iterator<Item = &str> {
    (text.split("${").skip(1))
        .filter_map(|rest| Some(rest.split_once('}')?.0))
        .filter(|name| name.chars().all(is_name_character))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_options_and_variables_of_a_script_are_defined() {
        let options = BTreeMap::from([("sync".into(), "on".into())]);
        for (command, variable, expected) in [
            (&["a", "--${sync}=${host_name}"][..], "${sync}", None),
            (&["a", "${sync}${snyc}"], "", Some("snyc")),
            (&["a"], "${HOME}/data", Some("HOME")),
            (&["sh", "-c", "a ${HOME} ${port} ${b:-1}"], "", None),
            (&["sh", "-c", "file=a; cat ${file}"], "", None),
            (&["sh", "-c", "a ${snyc} ${snyc}"], "", Some("snyc")),
        ] {
            let program = Program {
                command: command.iter().map(|&word| word.into()).collect(),
                environment: [("port".into(), variable.into())].into(),
                ..Program::default()
            };
            assert_eq!(find_undefined_variable(&program, &options), expected);
        }
    }
}
