//! The reason for refusing a campaign that no worker can confine.

const ADVICE: &str = "Use workers with Landlock and seccomp, or submit a wasm build. If the teams \
    trust each other, the operator can set `teams_trust_each_other = true` under `[scheduler]` in \
    every store.toml";

pub(super) fn describe_problem(problem: &str) -> String {
    format!("the farm has several teams, so engines must be confined, but {problem}. {ADVICE}")
}
