//! Ranks the engine's functions by how well their lines separate a problem's plans from their passing neighbors.

use std::collections::BTreeMap;

use syncsim_core::result::{Oracle, Violation};
use syncsim_report::problem::Suspect;
use syncsim_runner::source_path::SourceFrame;

use crate::features::{Evidence, Feature, count_features};

const MAX_SUSPECT_COUNT: usize = 5;
/// A plan has about this many passing neighbors.
const PASSING_WEIGHT: f64 = 3.0;
/// The score of a line that every execution runs.
const NEUTRAL_SCORE: f64 = 0.5;
/// Serializers and collections run whenever the engine's code does, and must not displace it.
const DEPENDENCY_FACTOR: f64 = 0.9;
const MAX_DEPENDENCY_COUNT: usize = 2;
/// Of two functions with equal scores, the one with more lines this close to its best is first.
const SCORE_TOLERANCE: f64 = 0.02;

/// Returns one line for each function, the most suspicious first.
pub fn rank_suspects(evidence: &[&Evidence], lines: &[SourceFrame]) -> Vec<Suspect> {
    let neighbors = evidence.iter().flat_map(|sample| &sample.neighbors);
    let passing: Vec<_> = neighbors
        .filter(|neighbor| neighbor.symptom.is_none())
        .collect();
    let failing_counts = count_features(evidence.iter().flat_map(|sample| &sample.features));
    let passing_counts = count_features(passing.iter().flat_map(|neighbor| &neighbor.features));
    let mut functions = BTreeMap::<_, Vec<(f64, &SourceFrame)>>::new();
    for (feature, failing_count) in failing_counts {
        let (Feature::Line(index) | Feature::EarlyLine(index)) = feature else {
            continue;
        };
        let line = &lines[*index];
        let passing_count = passing_counts.get(feature).copied().unwrap_or(0);
        let failing_share = failing_count as f64 / evidence.len() as f64;
        let passing_share = passing_count as f64 / passing.len().max(1) as f64;
        // The Ochiai coefficient.
        let score = failing_share / (failing_share + PASSING_WEIGHT * passing_share).sqrt();
        if score > NEUTRAL_SCORE && !passing.is_empty() {
            let factor = if line.is_engine_code {
                1.0
            } else {
                DEPENDENCY_FACTOR
            };
            let function = functions.entry((line.get_file(), &line.function));
            function.or_default().push((score * factor, line));
        }
    }
    let mut ranking: Vec<_> = functions.into_values().map(score_function).collect();
    ranking.sort_by(|first, second| second.0.total_cmp(&first.0));
    let mut dependency_count = 0;
    ranking.retain(|(_, line)| {
        dependency_count += usize::from(!line.is_engine_code);
        line.is_engine_code || dependency_count <= MAX_DEPENDENCY_COUNT
    });
    let create_suspect = |(_, line): (f64, &SourceFrame)| {
        Some(Suspect {
            file: line.get_file()?.to_owned(),
            line: line.get_line()?,
            function: line.function.clone(),
        })
    };
    (ranking.into_iter().filter_map(create_suspect))
        .take(MAX_SUSPECT_COUNT)
        .collect()
}

/// Puts the line of an engine's error first. Passing plans may execute it too, and its process may
/// have no coverage at all.
pub fn add_error_location(suspects: &mut Vec<Suspect>, violation: &Violation) {
    if let Some(location) = parse_error_location(violation) {
        suspects.retain(|other| (&other.file, other.line) != (&location.file, location.line));
        suspects.insert(0, location);
        suspects.truncate(MAX_SUSPECT_COUNT);
    }
}

/// The kind is `ERROR at FUNCTION in FILE:LINE`, where the function is optional.
fn parse_error_location(violation: &Violation) -> Option<Suspect> {
    let (_, location) =
        (violation.kind.split_once(" at ")).filter(|_| violation.oracle == Oracle::EngineError)?;
    let (function, location) = location
        .split_once(" in ")
        .unwrap_or(("the failing code", location));
    let (file, numbers) = location.split_once(':')?;
    Some(Suspect {
        file: file.to_owned(),
        line: numbers.split(':').next()?.parse().ok()?,
        function: function.to_owned(),
    })
}

fn score_function(mut lines: Vec<(f64, &SourceFrame)>) -> (f64, &SourceFrame) {
    lines.sort_by(|first, second| {
        (second.0.total_cmp(&first.0)).then(first.1.get_line().cmp(&second.1.get_line()))
    });
    let (best_score, best_line) = lines[0];
    let close_count = (lines.iter())
        .filter(|(score, _)| *score > best_score - SCORE_TOLERANCE)
        .count();
    let bonus = SCORE_TOLERANCE / 10.0 * (close_count as f64).ln_1p();
    (best_score + bonus, best_line)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_line_of_an_error_is_the_first_suspect() {
        let create_suspect = |file: &str, line, function: &str| Suspect {
            file: file.into(),
            line,
            function: function.into(),
        };
        let client = create_suspect("client.ts", 4, "upload");
        let server = create_suspect("server.ts", 12, "save");
        for (kind, expected) in [
            (
                "TypeError at save in server.ts:12",
                vec![server.clone(), client.clone()],
            ),
            ("exit status 1", vec![client.clone(), server.clone()]),
        ] {
            let mut suspects = vec![client.clone(), server.clone()];
            add_error_location(
                &mut suspects,
                &Violation::new(Oracle::EngineError, kind, ""),
            );
            assert_eq!(suspects, expected);
        }
    }
}
