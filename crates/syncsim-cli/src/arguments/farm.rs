//! Arguments of `farm`, `store` and `worker`.

use std::path::PathBuf;
use std::time::Duration;

use clap::{Args, Subcommand, value_parser};
use syncsim_farm::id::StoreId;
use syncsim_farm::identity::{Identity, TeamName};
use syncsim_farm::limits::{MAX_JOB_COUNT, MIN_WORKER_MEMORY_BYTES};

use super::value::{parse_duration, parse_duration_or_zero, parse_store_count, parse_validity};

pub const FARM_EXAMPLES: &str = "\
Examples:
  syncsim farm init farm --store-count 3
  syncsim farm init farm --store-address a.example:7400,b.example:7400,c.example:7400 --team notes
  syncsim farm up farm --jobs 8
  syncsim farm status farm
  syncsim farm renew farm
  syncsim farm revoke farm --team notes
  syncsim farm replace-node farm --node 2 --address d.example:7400
  syncsim farm discard-results farm --machine runner-17
  syncsim farm down farm";

#[derive(Subcommand)]
pub enum FarmCommand {
    /// Generate the certificates and configuration files of a new farm
    Init(FarmInitArguments),
    /// Issue a client configuration for another team
    AddTeam {
        /// A directory made by `farm init`
        directory: PathBuf,
        /// Lowercase letters, digits and hyphens
        team: TeamName,
    },
    #[command(flatten)]
    Authority(AuthorityCommand),
    /// Start, in the background, this machine's store nodes and workers that are not running
    Up(FarmUpArguments),
    /// Print the leader, replication lag, workers, queue and local process IDs
    Status {
        /// A directory made by `farm init`, the output directory of a `run`, or a client configuration
        #[arg(
            value_name = "DIRECTORY|CLIENT_CONFIG",
            required_unless_present = "farm"
        )]
        path: Option<PathBuf>,
        /// The same as the positional argument
        #[arg(long, value_name = "CLIENT_CONFIG", env = "SYNCSIM_FARM")]
        farm: Option<PathBuf>,
        /// Wait up to this long for a leader, and for every store node to catch up
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        wait: Option<Duration>,
        /// Also list each worker, and the tasks that it runs
        #[arg(long)]
        workers: bool,
        /// Print the status as JSON
        #[arg(long)]
        json: bool,
    },
    /// Discard a faulty machine's results in all campaigns, and run their seeds on other machines
    DiscardResults {
        /// A directory made by `farm init`, with its `authority/`
        #[arg(required_unless_present = "farm")]
        directory: Option<PathBuf>,
        /// The same as the positional argument
        #[arg(long, value_name = "DIRECTORY", env = "SYNCSIM_FARM")]
        farm: Option<PathBuf>,
        /// A name from machines.jsonl, or a host name for all its boots
        #[arg(long, value_name = "NAME")]
        machine: String,
    },
    /// Stop the nodes that `farm up` started; their data stays
    Down {
        /// A directory made by `farm init`
        directory: PathBuf,
    },
}

/// The commands that change or send the registry.
#[derive(Subcommand)]
pub enum AuthorityCommand {
    /// Extend certificates on the running farm; all of them, unless a holder is given
    Renew {
        /// A directory made by `farm init`
        directory: PathBuf,
        #[command(flatten)]
        holder: HolderArguments,
        /// How long the certificates are valid from now on [default: as given to `farm init`]
        #[arg(long, value_name = "DURATION", value_parser = parse_validity)]
        valid_for: Option<Duration>,
        /// Issue another key; the earlier ones work until `farm revoke --old-keys`
        #[arg(long, requires = "holder", conflicts_with = "node")]
        new_key: bool,
    },
    /// Revoke the certificates of a team, the workers or a store node, and end their connections
    #[command(mut_group("holder", |group| group.required(true)))]
    Revoke {
        /// A directory made by `farm init`
        directory: PathBuf,
        #[command(flatten)]
        holder: HolderArguments,
        /// Keep the newest key, and revoke the earlier ones
        #[arg(long, conflicts_with = "node")]
        old_keys: bool,
        /// Revoke a team that this directory has no record of
        #[arg(long)]
        force: bool,
    },
    /// Revoke a store node, and write the directory of its replacement
    ReplaceNode {
        /// A directory made by `farm init`
        directory: PathBuf,
        /// The store node to replace
        #[arg(long, value_name = "NUMBER")]
        node: StoreId,
        /// Where the replacement runs; it may be the old address
        #[arg(long, value_name = "HOST:PORT")]
        address: String,
        /// Replace the node although confirmed data may then be lost
        #[arg(long)]
        force: bool,
    },
    /// Replace the authority's key, so that the old key can certify nothing
    RotateAuthority {
        /// A directory made by `farm init`
        directory: PathBuf,
    },
    /// Send the revocations, renewals and replacements in authority/ to the store nodes again
    Publish {
        /// A directory made by `farm init`
        directory: PathBuf,
    },
}

#[derive(Args)]
#[group(id = "holder", multiple = false)]
pub struct HolderArguments {
    /// The clients of this team
    #[arg(long, value_name = "NAME")]
    pub team: Option<TeamName>,
    /// All workers, which share their keys
    #[arg(long)]
    pub workers: bool,
    /// This store node
    #[arg(long, value_name = "NUMBER")]
    pub node: Option<StoreId>,
}

impl HolderArguments {
    pub fn get_identity(&self) -> Option<Identity> {
        let client = self.team.clone().map(|team| Identity::Client { team });
        (client.or(self.node.map(Identity::Store))).or(self.workers.then_some(Identity::Worker))
    }
}

#[derive(Args)]
pub struct FarmInitArguments {
    /// A new or empty directory
    pub directory: PathBuf,
    /// The number of store nodes, on free loopback ports [default: 3]
    #[arg(long, value_name = "1|3|5", value_parser = parse_store_count)]
    pub store_count: Option<u64>,
    /// The address of each of 1, 3 or 5 store nodes
    #[arg(
        long = "store-address",
        value_name = "HOST:PORT",
        value_delimiter = ',',
        conflicts_with = "store_count"
    )]
    pub store_addresses: Vec<String>,
    /// A team that gets a client configuration
    #[arg(
        long = "team",
        value_name = "NAME",
        value_delimiter = ',',
        default_value = "default"
    )]
    pub teams: Vec<TeamName>,
    /// The port on which workers serve builds to each other, and metrics; 0 picks a free port
    #[arg(long, value_name = "PORT", default_value_t = 0)]
    pub worker_port: u16,
    /// How long certificates are valid after they are issued or renewed [default: 365d]
    #[arg(long, value_name = "DURATION", value_parser = parse_validity)]
    pub valid_for: Option<Duration>,
}

#[derive(Args)]
pub struct FarmUpArguments {
    /// A directory made by `farm init`, or a copy of some of its subdirectories
    pub directory: PathBuf,
    #[command(flatten)]
    pub workers: WorkerCountArguments,
    /// Start no worker
    #[arg(long, conflicts_with_all = ["jobs", "worker_count"])]
    pub no_workers: bool,
}

#[derive(Args)]
pub struct WorkerCountArguments {
    /// The number of concurrent executions on this machine [default: the number of cores]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..=i64::from(MAX_JOB_COUNT)))]
    pub jobs: Option<u32>,
    /// The number of worker processes that share those executions [default: 2]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..=i64::from(MAX_JOB_COUNT)))]
    pub worker_count: Option<u32>,
}

#[derive(Args)]
pub struct NodeArguments {
    /// The node's configuration file, made by `farm init`
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// Write the process ID to this file, and hold a lock on it until the node exits
    #[arg(long, value_name = "FILE")]
    pub process_id_file: Option<PathBuf>,
    /// The least severe level that is logged on stderr: error, warn, info, debug or trace
    #[arg(
        long,
        value_name = "LEVEL",
        env = "SYNCSIM_LOG",
        default_value = "info"
    )]
    pub log_level: tracing_subscriber::filter::LevelFilter,
    /// Exit when this process, which must be the parent, exits
    #[arg(long, hide = true)]
    pub parent_process_id: Option<i32>,
}

#[derive(Args)]
pub struct StoreArguments {
    #[command(flatten)]
    pub node: NodeArguments,
    /// Accept connections on the listening socket that is standard input
    #[arg(long, hide = true)]
    pub listen_on_stdin: bool,
}

#[derive(Args)]
pub struct WorkerArguments {
    #[command(flatten)]
    pub node: NodeArguments,
    /// The number of concurrent executions [default: the configuration's, or the number of cores]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..=i64::from(MAX_JOB_COUNT)))]
    pub jobs: Option<u32>,
    /// The memory of the worker and all its executions, in MiB [default: the configuration's, or what the machine and the worker's cgroups allow]
    #[arg(long, value_name = "MIB", value_parser = value_parser!(u64).range(MIN_WORKER_MEMORY_BYTES >> 20..=u64::MAX >> 20))]
    pub memory: Option<u64>,
    /// After SIGTERM, how long running executions get to end. The others are returned to the farm
    #[arg(long, value_name = "DURATION", value_parser = parse_duration_or_zero, default_value = "25s")]
    pub drain_timeout: Duration,
    /// Exit with 0 once the farm has had no work for this worker for DURATION [default without a value: 1m]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, num_args = 0..=1, default_missing_value = "1m")]
    pub exit_when_idle: Option<Duration>,
    /// Where downloaded builds are kept [default: the configuration's]
    #[arg(long, value_name = "DIRECTORY")]
    pub cache_directory: Option<PathBuf>,
    /// Where builds and metrics are served [default: the configuration's]
    #[arg(long, value_name = "HOST:PORT")]
    pub listen_address: Option<String>,
    /// The host at which other workers reach this one [default: that of the route to the store nodes]
    #[arg(long, value_name = "HOST")]
    pub advertised_host: Option<String>,
    /// Workers with the same name count as one machine [default: the host name and boot ID]
    #[arg(long, value_name = "NAME")]
    pub machine_name: Option<String>,
    /// Append each batch of records that is sent, and each confirmation, as JSON Lines
    #[arg(long, value_name = "FILE")]
    pub history_file: Option<PathBuf>,
}
