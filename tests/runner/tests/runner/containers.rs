//! A runner gives the results of a plain host under the restrictions of containers.

use rustix::process::{Resource, Rlimit, setrlimit};
use syncsim_executor::{Executor, ExecutorError};
use syncsim_runner::ContainmentLevel::Full;

use crate::container_filter::Container;
use crate::fixture::*;

#[test]
fn addresses_in_a_container_are_those_of_a_plain_host() {
    for action in ["read_addresses", "read_thread_local_address", "segfault"] {
        let build = create_build(&format!("action={action}"));
        let execute_seeds = || {
            let mut executor = Executor::start(&build, None).unwrap();
            assert_eq!(executor.get_description().containment_level, Full);
            [1, 2, 3].map(|seed| execute_every_way(&mut executor, seed))
        };
        let expected = execute_seeds();
        for container in [Container::Docker, Container::Gvisor] {
            let results = container.run_function(execute_seeds);
            assert_eq!(results, expected, "{action} under {container:?}");
        }
    }
}

#[test]
fn limit_on_address_space_is_reported() {
    if !is_subprocess() {
        let output = create_subprocess().output().unwrap();
        return assert!(output.status.success(), "{output:?}");
    }
    let limit = Rlimit {
        current: Some(2 << 30),
        maximum: Some(2 << 30),
    };
    setrlimit(Resource::As, limit).unwrap();
    let Err(ExecutorError::IncompatibleHost(message)) = Executor::start(&create_build(""), None)
    else {
        panic!("the runner started with 2 GiB of address space");
    };
    let expected = "the limit on address space (`ulimit -v`) is 2048 MiB";
    assert!(message.contains(expected), "{message}");
}
