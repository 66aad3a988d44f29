//! Seccomp filters that refuse what Docker's default profile and gVisor refuse.

use std::collections::BTreeMap;
use std::ffi::{c_int, c_long};

use seccompiler::SeccompCmpOp::{self, Eq, MaskedEq};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCondition, SeccompFilter, SeccompRule,
};

#[derive(Clone, Copy, Debug)]
pub enum Container {
    Docker,
    Gvisor,
}

fn match_argument(index: u8, comparison: SeccompCmpOp, value: u64) -> Vec<SeccompRule> {
    let condition = SeccompCondition::new(index, SeccompCmpArgLen::Dword, comparison, value);
    vec![SeccompRule::new(vec![condition.unwrap()]).unwrap()]
}

/// Makes the matching calls of this thread and its later processes fail with `error_number`.
pub fn deny_calls(error_number: c_int, rules: Vec<(c_long, Vec<SeccompRule>)>) {
    let denial = SeccompAction::Errno(error_number as u32);
    let architecture = std::env::consts::ARCH.try_into().unwrap();
    let rules = BTreeMap::from_iter(rules);
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, denial, architecture).unwrap();
    seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();
}

impl Container {
    /// Calls `function` on a thread that, with the processes that it starts, has the restrictions.
    pub fn run_function<T: Send>(self, function: impl FnOnce() -> T + Send) -> T {
        std::thread::scope(|scope| {
            let thread = scope.spawn(|| {
                self.install_filters();
                function()
            });
            thread.join().unwrap()
        })
    }

    fn install_filters(self) {
        deny_calls(libc::ENOSYS, vec![(libc::SYS_clone3, Vec::new())]);
        let privileged_calls = [libc::SYS_unshare, libc::SYS_setns, libc::SYS_mount];
        deny_calls(
            libc::EPERM,
            privileged_calls.map(|call| (call, Vec::new())).into(),
        );
        match self {
            Self::Docker => {
                let rules = match_argument(0, Eq, libc::ADDR_NO_RANDOMIZE as u64);
                deny_calls(libc::EPERM, vec![(libc::SYS_personality, rules)]);
            }
            Self::Gvisor => {
                let flag = libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
                let option = libc::PR_SET_TSC as u64;
                let rules = vec![
                    (libc::SYS_personality, Vec::new()),
                    (libc::SYS_seccomp, match_argument(1, MaskedEq(flag), flag)),
                    (libc::SYS_prctl, match_argument(0, Eq, option)),
                ];
                deny_calls(libc::EINVAL, rules);
            }
        }
    }
}
