//! Shortens the idle time between steps. Timers make that time the main cost of a small plan.

use syncsim_core::time::{VirtualDuration, list_round_durations};

use crate::candidate::{list_times, map_gaps};
use crate::search::{Search, SearchResult};

const SECOND: VirtualDuration = VirtualDuration::from_secs(1);

/// Caps all gaps at once: at a few round trips, above the transport timeout, or at an hour.
pub(super) fn cap_gaps(search: &mut Search<'_>) -> SearchResult {
    let timeout = search.contract.transport_timeout;
    for cap in [SECOND, timeout + timeout, VirtualDuration::from_secs(3_600)] {
        if search.try_change(|plan| map_gaps(plan, |_, gap| gap.min(cap)))? {
            break;
        }
    }
    Ok(())
}

/// Makes each gap one second if it can, which separates the steps in a trace, or else the shortest
/// round duration that works.
pub(super) fn round_gaps(search: &mut Search<'_>) -> SearchResult {
    let round_up = |gap| if gap < SECOND { SECOND } else { gap };
    search.try_change(|plan| map_gaps(plan, |_, gap| round_up(gap)))?;
    let times = list_times(search.get_plan());
    // From the end, because a gap that becomes 0 changes the indexes of the later ones.
    for (gap_index, pair) in times.windows(2).enumerate().rev() {
        let gap = pair[1] - pair[0];
        if list_round_durations(gap, gap + VirtualDuration(1))
            .next()
            .is_some()
            && gap <= SECOND
        {
            continue;
        }
        let min = if gap < SECOND {
            VirtualDuration::ZERO
        } else {
            SECOND
        };
        let whole_milliseconds = VirtualDuration(gap.0 / 1_000 * 1_000);
        let mut try_gap = |new_gap| {
            let map_gap = |index, gap| if index == gap_index { new_gap } else { gap };
            search.try_change(|plan| map_gaps(plan, map_gap))
        };
        let mut new_gaps =
            Vec::from_iter(list_round_durations(min, gap).chain([whole_milliseconds]));
        if let [shortest, .., longest, _] = new_gaps[..] {
            if try_gap(shortest)? {
                continue;
            }
            // If the longest round duration is too short, so are the others.
            match try_gap(longest)? {
                true => new_gaps.retain(|&new_gap| shortest < new_gap && new_gap < longest),
                false => new_gaps = vec![whole_milliseconds],
            }
        }
        for new_gap in new_gaps {
            if try_gap(new_gap)? {
                break;
            }
        }
    }
    Ok(())
}
