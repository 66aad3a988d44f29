//! Assigns coordinates to the entries of a timeline. Time runs downwards and is not to scale.
//!
//! Each row has one label, which may therefore use the whole width. No diagram scrolls sideways.

use std::collections::{BTreeMap, BTreeSet};

use askama::Template;
use syncsim_core::id::MessageKey;
use syncsim_core::time::VirtualTime;

use super::lanes::LaneIndex;
use super::selection::find_omitted_entries;
use super::timeline::{Entry, EntryKind, Outage, Timeline};
use crate::text::{
    escape_control_characters, format_quantity, format_timestamp, join_items, truncate_text,
};

const WIDE_GEOMETRY: Geometry = Geometry {
    class: "wide",
    width: 1_140,
    gutter_width: 120,
};
/// For phones. It has no timestamps; the steps above the diagram do.
const NARROW_GEOMETRY: Geometry = Geometry {
    class: "narrow",
    width: 350,
    gutter_width: 0,
};
const ROW_HEIGHT: i32 = 24;
/// How far below the center of a row its box ends.
const NOTE_HALF_HEIGHT: i32 = 10;
const LABEL_PADDING: i32 = 14;
/// The advance of one character of the diagram's monospace font, rounded up.
const CHARACTER_WIDTH: i32 = 7;
const MAX_NOTE_CHARACTER_COUNT: usize = 60;
/// With less room beside its arrow, a longer label gets a row of its own.
const MIN_SIDE_CHARACTER_COUNT: usize = 20;
const MAX_BANNER_ROW_COUNT: usize = 3;
const MAX_TOOLTIP_CHARACTER_COUNT: usize = 400;

#[derive(Clone, Copy, Default)]
struct Geometry {
    /// The style sheet shows one class, by the width of the screen.
    class: &'static str,
    width: i32,
    /// The width of the column of timestamps.
    gutter_width: i32,
}

/// A sequence diagram, laid out for wide and for narrow screens. It displays as inline SVG elements.
#[derive(Template)]
#[template(path = "diagram.svg", escape = "html")]
pub struct Diagram {
    layouts: [Layout; 2],
}

#[derive(Default)]
struct Layout {
    geometry: Geometry,
    height: i32,
    lanes: Vec<LaneHeader>,
    timestamps: Vec<Label>,
    banners: Vec<Label>,
    notes: Vec<Label>,
    arrows: Vec<Arrow>,
    bands: Vec<Band>,
}

struct LaneHeader {
    node: Label,
    process: Option<Label>,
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

/// The idle traffic and the omitted rows since the previous row.
#[derive(Default)]
struct IdlePeriod<'a> {
    message_count: u64,
    omitted_count: u64,
    timer_names: BTreeSet<&'a str>,
}

struct LayoutBuilder<'a> {
    timeline: &'a Timeline,
    layout: Layout,
    /// From left to right.
    lanes: Vec<LaneIndex>,
    /// The center of the latest row.
    y: i32,
    latest_timestamp: String,
    lane_width: i32,
    /// The lane and time of the latest row, unless that is a banner.
    latest_row: Option<(LaneIndex, VirtualTime)>,
    /// The messages sent since `latest_row` last changed.
    latest_messages: Vec<MessageKey>,
    /// Where each message left its lane, and whether it has been delivered.
    sent_messages: BTreeMap<MessageKey, (i32, bool)>,
    outage_starts: BTreeMap<(LaneIndex, Outage), i32>,
    idle_period: IdlePeriod<'a>,
}

impl Label {
    fn new(x: i32, y: i32, class: &'static str, text: &str, max_character_count: usize) -> Self {
        let tooltip = escape_control_characters(&truncate_text(text, MAX_TOOLTIP_CHARACTER_COUNT))
            .into_owned();
        let text = truncate_text(&tooltip, max_character_count).into_owned();
        let width = text.chars().count() as i32 * CHARACTER_WIDTH + LABEL_PADDING;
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

/// Returns how many characters a label of `width` has room for.
fn count_characters(width: i32) -> usize {
    ((width - LABEL_PADDING) / CHARACTER_WIDTH).max(1) as usize
}

/// Breaks `text` at spaces into at most `MAX_BANNER_ROW_COUNT` lines. The last may be too long.
fn wrap_text(text: &str, max_character_count: usize) -> Vec<String> {
    let mut lines: Vec<String> = Vec::new();
    for word in text.split(' ') {
        let is_full = lines.len() == MAX_BANNER_ROW_COUNT;
        match lines.last_mut() {
            Some(line)
                if is_full || line.chars().count() + word.chars().count() < max_character_count =>
            {
                line.extend([" ", word]);
            }
            _ => lines.push(word.to_owned()),
        }
    }
    lines
}

impl Diagram {
    pub fn from_timeline(timeline: &Timeline) -> Self {
        let is_omitted = find_omitted_entries(timeline);
        let create_layout =
            |geometry| LayoutBuilder::new(timeline, geometry).build_layout(&is_omitted);
        Self {
            layouts: [WIDE_GEOMETRY, NARROW_GEOMETRY].map(create_layout),
        }
    }
}

impl<'a> LayoutBuilder<'a> {
    fn new(timeline: &'a Timeline, geometry: Geometry) -> Self {
        let lanes = timeline.lanes.list_ordered_lanes();
        let lane_width = (geometry.width - geometry.gutter_width) / lanes.len() as i32;
        Self {
            timeline,
            layout: Layout {
                geometry,
                ..Layout::default()
            },
            lanes,
            y: 0,
            latest_timestamp: String::new(),
            lane_width,
            latest_row: None,
            latest_messages: Vec::new(),
            sent_messages: BTreeMap::new(),
            outage_starts: BTreeMap::new(),
            idle_period: IdlePeriod::default(),
        }
    }

    /// `is_omitted` has an element for each entry of the timeline.
    fn build_layout(mut self, is_omitted: &[bool]) -> Layout {
        let timeline = self.timeline;
        if let count @ 1.. = timeline.lanes.omitted_client_count {
            let clients = format_quantity(count as u64, "more client");
            self.add_banner("omission", &format!("{clients} not shown"));
        }
        for (entry, &is_omitted) in timeline.entries.iter().zip(is_omitted) {
            if is_omitted {
                self.idle_period.omitted_count += 1;
            } else {
                self.add_entry(entry);
            }
        }
        self.flush_idle_period();
        if timeline.is_truncated() {
            self.add_banner("omission", "The trace continues; see syncsim trace");
        }
        self.add_banner("fault", &timeline.finding);
        self.y += ROW_HEIGHT;
        for (lane, outage) in self.outage_starts.clone().into_keys() {
            self.end_outage(lane, outage);
        }
        self.layout.lanes = self
            .lanes
            .iter()
            .map(|&lane| self.create_header(lane))
            .collect();
        self.layout.height = self.y;
        self.layout
    }

    fn create_header(&self, index: LaneIndex) -> LaneHeader {
        let lane = self.timeline.lanes.get_lane(index);
        let x = self.get_lane_x(index);
        let max_character_count = count_characters(self.lane_width + LABEL_PADDING - 4);
        let mut name = lane.node.to_string();
        if name.len() > max_character_count {
            name = name.replace("client ", "c");
        }
        let details = Vec::from_iter(
            lane.client_kind
                .iter()
                .chain(&lane.process)
                .map(String::as_str),
        );
        let y = if details.is_empty() { 18 } else { 11 };
        let create_label = |y, text: &str| Label::new(x, y, "", text, max_character_count);
        LaneHeader {
            node: create_label(y, &name),
            process: (!details.is_empty()).then(|| create_label(26, &details.join(" "))),
        }
    }

    fn get_lane_x(&self, lane: LaneIndex) -> i32 {
        let index = self.lanes.iter().position(|&other| other == lane);
        let offset = self.lane_width * index.unwrap_or(0) as i32 + self.lane_width / 2;
        self.layout.geometry.gutter_width + offset
    }

    /// Returns a label that is as near to `x` as the edges allow.
    fn create_label(&self, x: i32, y: i32, class: &'static str, text: &str) -> Label {
        let Geometry {
            width,
            gutter_width,
            ..
        } = self.layout.geometry;
        let max_character_count = count_characters(width - gutter_width - 4);
        let mut label = Label::new(
            x,
            y,
            class,
            text,
            max_character_count.min(MAX_NOTE_CHARACTER_COUNT),
        );
        let margin = label.width / 2 + 1;
        label.x = x.clamp(gutter_width + margin, width - margin);
        label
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
                    .entry((entry.lane, *outage))
                    .or_insert(self.y);
            }
            EntryKind::OutageChange {
                outage,
                is_active: false,
            } => self.end_outage(entry.lane, *outage),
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
                self.add_arrow(entry, *message, (*from, entry.lane), class, &text);
            }
            EntryKind::Drop { message, to, label } => {
                self.add_arrow(entry, *message, (entry.lane, *to), "dropped", label);
            }
        }
    }

    fn add_note(&mut self, entry: &Entry, class: &'static str, text: &str, tooltip: &str) {
        let x = self.get_lane_x(entry.lane);
        let y = self.add_row(entry);
        let mut label = self.create_label(x, y, class, text);
        label.tooltip = truncate_text(tooltip, MAX_TOOLTIP_CHARACTER_COUNT).into_owned();
        self.layout.notes.push(label);
        // Arrows leave below the last box of their instant, which would otherwise cover them.
        for message in &self.latest_messages {
            self.sent_messages
                .insert(*message, (y + NOTE_HALF_HEIGHT, false));
        }
    }

    fn add_sent_message(&mut self, entry: &Entry, message: MessageKey) {
        if self.idle_period.omitted_count > 0 {
            return;
        }
        self.flush_idle_period();
        let is_in_latest_row = self.latest_row == Some((entry.lane, entry.time));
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
        (from, to): (LaneIndex, LaneIndex),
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
        let Geometry {
            width,
            gutter_width,
            ..
        } = self.layout.geometry;
        let free_width = if direction < 0 {
            end_x - gutter_width
        } else {
            width - end_x
        };
        let character_count = count_characters(free_width - 6).min(MAX_NOTE_CHARACTER_COUNT);
        let label = if character_count >= text.chars().count().min(MIN_SIDE_CHARACTER_COUNT) {
            let mut label = Label::new(0, end_y, class, text, character_count);
            label.x = end_x + direction * (label.width / 2 + 6);
            label
        } else {
            self.y += ROW_HEIGHT * 2 / 3;
            self.create_label(end_x, self.y, class, text)
        };
        self.layout.arrows.push(Arrow {
            start: (start_x, start_y),
            end: (end_x, end_y),
            is_dropped,
            label,
        });
    }

    fn add_row(&mut self, entry: &Entry) -> i32 {
        self.flush_idle_period();
        if self.latest_row.replace((entry.lane, entry.time)) != self.latest_row {
            self.latest_messages.clear();
        }
        self.y += ROW_HEIGHT;
        self.add_timestamp(entry.time);
        self.y
    }

    fn add_timestamp(&mut self, time: VirtualTime) {
        let timestamp = format_timestamp(time.0);
        let gutter_width = self.layout.geometry.gutter_width;
        if gutter_width > 0 && timestamp != self.latest_timestamp {
            self.layout
                .timestamps
                .push(Label::new(gutter_width - 6, self.y, "", &timestamp, 20));
            self.latest_timestamp = timestamp;
        }
    }

    fn add_banner(&mut self, class: &'static str, text: &str) {
        self.latest_row = None;
        let Geometry {
            width,
            gutter_width,
            ..
        } = self.layout.geometry;
        let max_character_count = count_characters(width - gutter_width);
        for line in wrap_text(text, max_character_count) {
            self.y += ROW_HEIGHT;
            let x = (gutter_width + width) / 2;
            let label = Label::new(x, self.y, class, &line, max_character_count);
            self.layout.banners.push(label);
        }
    }

    fn flush_idle_period(&mut self) {
        let period = std::mem::take(&mut self.idle_period);
        if period.omitted_count > 0 {
            let events = format_quantity(period.omitted_count, "event");
            self.add_banner(
                "omission",
                &format!("{events} not shown; see syncsim trace"),
            );
        } else if period.message_count > 0 {
            let messages = format_quantity(period.message_count, "message");
            let timer_names = join_items(period.timer_names);
            self.add_banner(
                "omission",
                &format!("{messages} without effect (timer: {timer_names})"),
            );
        }
    }

    fn end_outage(&mut self, lane: LaneIndex, outage: Outage) {
        if let Some(y) = self.outage_starts.remove(&(lane, outage)) {
            let class = match outage {
                Outage::Offline | Outage::Partitioned => "offline",
                Outage::Suspended | Outage::Frozen => "suspended",
                Outage::Stopped => "stopped",
            };
            self.layout.bands.push(Band {
                x: self.get_lane_x(lane),
                y,
                height: self.y - y,
                class,
            });
        }
    }
}
