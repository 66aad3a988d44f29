//! Why a task runs, and the phase of a campaign that it belongs to.

use serde::{Deserialize, Serialize};

/// A row of the table of phases. Phases overlap in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Ends on a job slot when its first task starts. No purpose belongs to it.
    Start,
    Execution,
    Shrink,
    Coverage,
    Export,
    Gate,
    Analysis,
    /// A phase of a later release.
    #[serde(other)]
    Other,
}

impl Phase {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Start => "start",
            Self::Execution => "execution",
            Self::Shrink => "shrink",
            Self::Coverage => "coverage",
            Self::Export => "export",
            Self::Gate => "gate",
            Self::Analysis => "analysis",
            Self::Other => "other",
        }
    }
}

macro_rules! define_purposes {
    ($($(#[$documentation:meta])* $variant:ident = $code:literal, $name:literal, $phase:ident;)+) => {
        /// A row of the table of CPU time. Events store its code, and a release that does not know
        /// a code reads it as `Other`.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        #[serde(from = "u8", into = "u8")]
        pub enum Purpose {
            $($(#[$documentation])* $variant,)+
        }

        impl Purpose {
            pub fn get_name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)+
                }
            }

            pub fn get_phase(self) -> Phase {
                match self {
                    $(Self::$variant => Phase::$phase,)+
                }
            }
        }

        impl From<u8> for Purpose {
            fn from(code: u8) -> Self {
                match code {
                    $($code => Self::$variant,)+
                    _ => Self::Other,
                }
            }
        }

        impl From<Purpose> for u8 {
            fn from(purpose: Purpose) -> Self {
                match purpose {
                    $(Purpose::$variant => $code,)+
                }
            }
        }
    };
}

// The outputs list them in this order. A released code never changes its meaning.
define_purposes! {
    /// The execution of a seed that reports its coverage.
    Execution = 1, "execution", Execution;
    /// A further execution, which must give the same trace hash.
    Verification = 2, "verification", Execution;
    /// What a job of executions costs beyond them: the worker's thread and the starts of runners.
    Overhead = 3, "overhead", Execution;
    Shrink = 4, "shrink", Shrink;
    /// The sample of seeds that measures line coverage.
    Coverage = 7, "coverage", Coverage;
    /// The client's copying of verdicts and failure files.
    Export = 8, "export", Export;
    /// The gate's plans on the campaign's build.
    Gate = 5, "gate", Gate;
    /// The gate's plans on the baseline.
    Baseline = 9, "baseline", Gate;
    /// The gate's plans on the build in which the known bugs are fixed.
    FixedBuild = 10, "fixed_build", Gate;
    /// The gate's search for failures that the known ones hide.
    MaskedSearch = 11, "masked_search", Gate;
    /// Problems, suspects, diagrams and hash seeds.
    Analysis = 6, "analysis", Analysis;
    Other = 0, "other", Other;
}
