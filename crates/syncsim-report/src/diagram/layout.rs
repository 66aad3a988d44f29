//! Assigns coordinates to the entries of a timeline. Time runs downwards and is not to scale.

use std::collections::{BTreeMap, BTreeSet};

use askama::Template;
use syncsim_core::id::{MessageKey, NodeId};
use syncsim_core::time::VirtualTime;

use super::timeline::{Entry, EntryKind, Outage, Timeline};
use crate::text::{
    escape_control_characters, format_quantity, format_timestamp, join_items, truncate_text,
};

const GUTTER_WIDTH: i32 = 120;
const MIN_LANE_WIDTH: i32 = 300;
/// Few lanes are widened to this total, which a step's description needs.
const MIN_TOTAL_LANE_WIDTH: i32 = 860;
const ROW_HEIGHT: i32 = 24;
/// How far below the center of a row its box ends.
const NOTE_HALF_HEIGHT: i32 = 10;
const HEADER_HEIGHT: i32 = 30;
/// The advance of one character of the diagram's monospace font, rounded up.
const CHARACTER_WIDTH: i32 = 7;
const MAX_NOTE_CHARACTER_COUNT: usize = 40;
const MAX_TOOLTIP_CHARACTER_COUNT: usize = 400;
/// A longer diagram shows this many rows of its start and `TAIL_ENTRY_COUNT` entries of its end.
const HEAD_ROW_COUNT: i32 = 200;
const TAIL_ENTRY_COUNT: usize = 40;

/// A laid-out sequence diagram. It displays as an inline SVG element.
#[derive(Default, Template)]
#[template(path = "diagram.svg", escape = "html")]
pub struct Diagram {
    width: i32,
    height: i32,
    lanes: Vec<Label>,
    timestamps: Vec<Label>,
    banners: Vec<Label>,
    notes: Vec<Label>,
    arrows: Vec<Arrow>,
    bands: Vec<Band>,
}

/// Text that is centered on (`x`, `y`).
struct Label {
    x: i32,
    y: i32,
    width: i32,
    class: &'static str,
    text: String,
    tooltip: String,
}

struct Arrow {
    start: (i32, i32),
    end: (i32, i32),
    is_dropped: bool,
    label: Label,
}

struct Band {
    x: i32,
    y: i32,
    height: i32,
    class: &'static str,
}

/// The idle traffic since the previous row.
#[derive(Default)]
struct IdlePeriod<'a> {
    message_count: u64,
    timer_names: BTreeSet<&'a str>,
}

struct LayoutBuilder<'a> {
    timeline: &'a Timeline,
    diagram: Diagram,
    /// The center of the latest row.
    y: i32,
    latest_timestamp: String,
    lane_width: i32,
    /// The lane and time of the latest row, unless that is a banner.
    latest_row: Option<(NodeId, VirtualTime)>,
    /// The messages sent since `latest_row` last changed.
    latest_messages: Vec<MessageKey>,
    /// Where each message left its lane, and whether it has been delivered.
    sent_messages: BTreeMap<MessageKey, (i32, bool)>,
    outage_starts: BTreeMap<(NodeId, Outage), i32>,
    idle_period: IdlePeriod<'a>,
}

impl Label {
    fn new(x: i32, y: i32, class: &'static str, text: &str, max_character_count: usize) -> Self {
        let tooltip = escape_control_characters(&truncate_text(text, MAX_TOOLTIP_CHARACTER_COUNT))
            .into_owned();
        let text = truncate_text(&tooltip, max_character_count).into_owned();
        let width = text.chars().count() as i32 * CHARACTER_WIDTH + 14;
        Self {
            x,
            y,
            width,
            class,
            text,
            tooltip,
        }
    }

    fn get_left_edge(&self) -> i32 {
        self.x - self.width / 2
    }
}

impl Diagram {
    pub fn from_timeline(timeline: &Timeline) -> Self {
        let mut builder = LayoutBuilder::new(timeline);
        if timeline.omitted_client_count > 0 {
            let clients = format_quantity(timeline.omitted_client_count as u64, "more client");
            builder.add_banner("omission", &format!("{clients} not shown"));
        }
        let tail_start = timeline.entries.len().saturating_sub(TAIL_ENTRY_COUNT);
        let mut omitted_count = 0;
        for (index, entry) in timeline.entries.iter().enumerate() {
            let is_omitted = builder.y > HEAD_ROW_COUNT * ROW_HEIGHT && index < tail_start;
            if is_omitted && !matches!(entry.kind, EntryKind::OutageChange { .. }) {
                omitted_count += 1;
                continue;
            }
            if index == tail_start && omitted_count > 0 {
                let events = format_quantity(omitted_count, "event");
                builder.add_banner(
                    "omission",
                    &format!("{events} not shown; see syncsim trace"),
                );
            }
            builder.add_entry(entry);
        }
        builder.flush_idle_period();
        if timeline.is_truncated() {
            builder.add_banner("omission", "The trace continues; see syncsim trace");
        }
        builder.add_banner("fault", &timeline.finding);
        builder.into_diagram()
    }
}

impl<'a> LayoutBuilder<'a> {
    fn new(timeline: &'a Timeline) -> Self {
        let lane_count = timeline.lanes.len() as i32;
        let lane_width = MIN_LANE_WIDTH.max(MIN_TOTAL_LANE_WIDTH / lane_count);
        let width = GUTTER_WIDTH + lane_width * lane_count;
        Self {
            timeline,
            diagram: Diagram {
                width,
                ..Diagram::default()
            },
            y: HEADER_HEIGHT,
            latest_timestamp: String::new(),
            lane_width,
            latest_row: None,
            latest_messages: Vec::new(),
            sent_messages: BTreeMap::new(),
            outage_starts: BTreeMap::new(),
            idle_period: IdlePeriod::default(),
        }
    }

    fn get_lane_x(&self, node: NodeId) -> i32 {
        let index = self
            .timeline
            .lanes
            .iter()
            .position(|&lane| lane == node)
            .unwrap_or(0);
        GUTTER_WIDTH + self.lane_width * index as i32 + self.lane_width / 2
    }

    fn add_entry(&mut self, entry: &Entry) {
        let chain = &self.timeline.chains[entry.chain_index];
        if let Some(timer_name) = &chain.idle_timer {
            if matches!(entry.kind, EntryKind::Send { .. }) {
                self.idle_period.message_count += 1;
                self.idle_period.timer_names.insert(timer_name);
            }
            return;
        }
        match &entry.kind {
            EntryKind::Note {
                class,
                text,
                tooltip,
            } => self.add_note(entry, class, text, tooltip),
            EntryKind::Banner { class, text } => {
                self.flush_idle_period();
                self.add_banner(class, text);
                self.add_timestamp(entry.time);
            }
            EntryKind::OutageChange {
                outage,
                is_active: true,
            } => {
                self.outage_starts
                    .entry((entry.node, *outage))
                    .or_insert(self.y);
            }
            EntryKind::OutageChange {
                outage,
                is_active: false,
            } => self.end_outage(entry.node, *outage),
            EntryKind::Send { message } => self.add_sent_message(entry, *message),
            EntryKind::Delivery {
                message,
                from,
                label,
            } => {
                let sent_message = self.sent_messages.get_mut(message);
                let is_duplicate =
                    sent_message.is_some_and(|sent| std::mem::replace(&mut sent.1, true));
                let (class, text) = match (is_duplicate, chain.is_witness) {
                    (true, _) => ("duplicate", format!("duplicate: {label}")),
                    (false, true) => ("witness", label.clone()),
                    (false, false) => ("plain", label.clone()),
                };
                self.add_arrow(entry, *message, (*from, entry.node), class, &text);
            }
            EntryKind::Drop { message, to, label } => {
                self.add_arrow(entry, *message, (entry.node, *to), "dropped", label);
            }
        }
    }

    fn add_note(&mut self, entry: &Entry, class: &'static str, text: &str, tooltip: &str) {
        let x = self.get_lane_x(entry.node);
        let y = self.add_row(entry);
        let mut label = Label::new(x, y, class, text, MAX_NOTE_CHARACTER_COUNT);
        label.tooltip = truncate_text(tooltip, MAX_TOOLTIP_CHARACTER_COUNT).into_owned();
        self.diagram.notes.push(label);
        // Arrows leave below the last box of their instant, which would otherwise cover them.
        for message in &self.latest_messages {
            self.sent_messages
                .insert(*message, (y + NOTE_HALF_HEIGHT, false));
        }
    }

    fn add_sent_message(&mut self, entry: &Entry, message: MessageKey) {
        self.flush_idle_period();
        let is_in_latest_row = self.latest_row == Some((entry.node, entry.time));
        if is_in_latest_row {
            self.latest_messages.push(message);
        }
        let offset = if is_in_latest_row {
            NOTE_HALF_HEIGHT
        } else {
            ROW_HEIGHT / 2
        };
        self.sent_messages.insert(message, (self.y + offset, false));
    }

    /// Adds a row in which a message arrives, or, for the class `dropped`, ends on its way.
    fn add_arrow(
        &mut self,
        entry: &Entry,
        message: MessageKey,
        (from, to): (NodeId, NodeId),
        class: &'static str,
        text: &str,
    ) {
        self.latest_row = None;
        let end_y = self.add_row(entry);
        let start_y = self
            .sent_messages
            .get(&message)
            .map_or(end_y, |sent| sent.0);
        let start_x = self.get_lane_x(from);
        let lane_x = self.get_lane_x(to);
        let direction = (lane_x - start_x).signum();
        let is_dropped = class == "dropped";
        let end_x = lane_x - direction * if is_dropped { self.lane_width / 2 } else { 0 };
        // The label continues the arrow in its own row, where it can cover no other label.
        let free_width = if direction < 0 {
            end_x - GUTTER_WIDTH
        } else {
            self.diagram.width - end_x
        };
        let character_count = (free_width.min(self.lane_width) - 20) / CHARACTER_WIDTH;
        let mut label = Label::new(0, end_y, class, text, character_count as usize);
        label.x = end_x + direction * (label.width / 2 + 6);
        self.diagram.arrows.push(Arrow {
            start: (start_x, start_y),
            end: (end_x, end_y),
            is_dropped,
            label,
        });
    }

    fn add_row(&mut self, entry: &Entry) -> i32 {
        self.flush_idle_period();
        if self.latest_row.replace((entry.node, entry.time)) != self.latest_row {
            self.latest_messages.clear();
        }
        self.y += ROW_HEIGHT;
        self.add_timestamp(entry.time);
        self.y
    }

    fn add_timestamp(&mut self, time: VirtualTime) {
        let timestamp = format_timestamp(time.0);
        if timestamp != self.latest_timestamp {
            self.diagram
                .timestamps
                .push(Label::new(GUTTER_WIDTH - 6, self.y, "", &timestamp, 20));
            self.latest_timestamp = timestamp;
        }
    }

    fn add_banner(&mut self, class: &'static str, text: &str) {
        self.y += ROW_HEIGHT;
        self.latest_row = None;
        let max_character_count = (self.diagram.width - GUTTER_WIDTH - 20) / CHARACTER_WIDTH;
        let x = (GUTTER_WIDTH + self.diagram.width) / 2;
        self.diagram.banners.push(Label::new(
            x,
            self.y,
            class,
            text,
            max_character_count as usize,
        ));
    }

    fn flush_idle_period(&mut self) {
        let period = std::mem::take(&mut self.idle_period);
        if period.message_count > 0 {
            let messages = format_quantity(period.message_count, "message");
            let timer_names = join_items(period.timer_names);
            self.add_banner(
                "omission",
                &format!("{messages} without effect (timer: {timer_names})"),
            );
        }
    }

    fn end_outage(&mut self, node: NodeId, outage: Outage) {
        if let Some(y) = self.outage_starts.remove(&(node, outage)) {
            let class = match outage {
                Outage::Offline => "offline",
                Outage::Suspended => "suspended",
                Outage::Stopped => "stopped",
            };
            self.diagram.bands.push(Band {
                x: self.get_lane_x(node),
                y,
                height: self.y - y,
                class,
            });
        }
    }

    fn into_diagram(mut self) -> Diagram {
        self.y += ROW_HEIGHT;
        for (node, outage) in self.outage_starts.clone().into_keys() {
            self.end_outage(node, outage);
        }
        for &node in &self.timeline.lanes {
            let label = Label::new(
                self.get_lane_x(node),
                HEADER_HEIGHT / 2,
                "",
                &node.to_string(),
                20,
            );
            self.diagram.lanes.push(label);
        }
        self.diagram.height = self.y;
        self.diagram
    }
}
