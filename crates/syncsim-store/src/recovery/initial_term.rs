//! The random term with which all nodes continue after all were stopped; see [`super::history`].

use crate::peer::BootId;

/// With the seconds since 1970 above these bits, a term stays exact as a JSON number.
const RANDOM_BIT_COUNT: u32 = 20;

/// Returns a term of at least `min_term`, for nodes that start together with `boot_ids`.
///
/// Each of them computes the same term, also from a `min_term` that another has raised to it. The
/// clocks only make it likely that a later history has the higher terms.
pub(super) fn choose_initial_term(min_term: u64, boot_ids: &[BootId]) -> u64 {
    let clock_millis = boot_ids.iter().map(|id| id.get_clock_millis()).max();
    let floor = min_term.max((clock_millis.unwrap_or(0) / 1000) << RANDOM_BIT_COUNT);
    let random_number = boot_ids.iter().fold(0, |bits, id| bits ^ id.nonce);
    floor + random_number.wrapping_sub(floor) % (1 << RANDOM_BIT_COUNT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_that_start_together_choose_one_term_and_another_start_chooses_another() {
        for clock_millis in [0, 1_800_000_000_000] {
            let create_ids = |nonces: [u64; 3]| nonces.map(|id| BootId::new(1, clock_millis, id));
            let term = choose_initial_term(7, &create_ids([100, 2000, 30_000]));
            assert!((7..1 << 53).contains(&term));
            assert_eq!(
                choose_initial_term(term, &create_ids([30_000, 100, 2000])),
                term
            );
            assert_ne!(choose_initial_term(7, &create_ids([1, 2, 4])), term);
        }
    }
}
