//! Arguments of `farm`, `store` and `worker`.

use std::path::PathBuf;

use clap::{Args, Subcommand, value_parser};
use syncsim_farm_protocol::identity::TeamName;
use syncsim_farm_protocol::limits::MAX_JOB_COUNT;

use super::value::parse_store_count;

pub const FARM_EXAMPLES: &str = "\
Examples:
  syncsim farm init farm --store-count 3
  syncsim farm init farm --store-address a.example:7400,b.example:7400,c.example:7400 --team notes
  syncsim farm up farm --jobs 8
  syncsim farm status farm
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
        /// Print the status as JSON
        #[arg(long)]
        json: bool,
    },
    /// Stop the nodes that `farm up` started; their data stays
    Down {
        /// A directory made by `farm init`
        directory: PathBuf,
    },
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
