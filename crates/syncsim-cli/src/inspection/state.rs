//! Assembles the records of an inspection. The result is also the output of `inspect --json`.

use std::collections::BTreeMap;

use serde::Serialize;
use serde_json::Value;
use syncsim_core::id::{ItemId, NotebookId};
use syncsim_core::index::ProcessIndex;
use syncsim_core::time::{VirtualDuration, VirtualTime};
use syncsim_core::trace::inspection::{DeviceState, InspectionRecord, ProcessState, ProcessStatus};

const INSPECTION_VERSION: u32 = 1;

#[derive(Serialize)]
pub struct ExecutionState {
    version: u32,
    pub event_index: u64,
    pub time: VirtualTime,
    pub devices: Vec<Device>,
}

#[derive(Serialize)]
pub struct Device {
    #[serde(flatten)]
    pub state: DeviceState,
    pub processes: Vec<Process>,
    /// The `Entry`, `Content` and `KeyValue` records, if they were requested.
    #[serde(skip)]
    pub disk_records: Vec<InspectionRecord>,
}

#[derive(Serialize)]
pub struct Process {
    #[serde(flatten)]
    pub state: ProcessState,
    pub exposed_state: Option<Value>,
    pub notebooks: Vec<Notebook>,
    /// Why `notebooks` may be incomplete.
    pub read_error: Option<String>,
}

#[derive(Serialize)]
pub struct Notebook {
    pub id: NotebookId,
    pub wait_time: VirtualDuration,
    pub items: BTreeMap<ItemId, Value>,
}

impl ExecutionState {
    /// Returns `None` if `records` is empty or out of order.
    pub fn from_records(records: Vec<InspectionRecord>) -> Option<Self> {
        let is_complete = records.last() == Some(&InspectionRecord::End);
        let mut records = records.into_iter();
        let InspectionRecord::Position { event_index, time } = records.next()? else {
            return None;
        };
        let mut state = Self {
            version: INSPECTION_VERSION,
            event_index,
            time,
            devices: Vec::new(),
        };
        let mut read_process = None;
        for record in records {
            state.add_record(record, &mut read_process)?;
        }
        if !is_complete {
            state.mark_unread_processes(read_process);
        }
        Some(state)
    }

    /// `read_process` is that of the latest `Notebook` record.
    fn add_record(
        &mut self,
        record: InspectionRecord,
        read_process: &mut Option<ProcessIndex>,
    ) -> Option<()> {
        match record {
            InspectionRecord::Position { .. } => return None,
            InspectionRecord::End => {}
            InspectionRecord::Device(state) => self.devices.push(Device {
                state,
                processes: Vec::new(),
                disk_records: Vec::new(),
            }),
            InspectionRecord::Process(state) => self.devices.last_mut()?.processes.push(Process {
                state,
                exposed_state: None,
                notebooks: Vec::new(),
                read_error: None,
            }),
            InspectionRecord::Entry { .. }
            | InspectionRecord::Content { .. }
            | InspectionRecord::KeyValue { .. } => {
                self.devices.last_mut()?.disk_records.push(record);
            }
            InspectionRecord::ExposedState { process, json } => {
                self.find_process(process)?.exposed_state = Some(parse_json(json));
            }
            InspectionRecord::Notebook {
                process,
                notebook,
                wait_time,
            } => {
                *read_process = Some(process);
                self.find_process(process)?.notebooks.push(Notebook {
                    id: notebook,
                    wait_time,
                    items: BTreeMap::new(),
                });
            }
            InspectionRecord::Item { id, json } => {
                let notebook = self.find_process((*read_process)?)?.notebooks.last_mut()?;
                notebook.items.insert(id, parse_json(json));
            }
            InspectionRecord::UnreadableProcess { process, reason } => {
                self.find_process(process)?.read_error = Some(reason);
            }
        }
        Some(())
    }

    fn list_processes(&mut self) -> impl Iterator<Item = &mut Process> {
        self.devices
            .iter_mut()
            .flat_map(|device| &mut device.processes)
    }

    fn find_process(&mut self, index: ProcessIndex) -> Option<&mut Process> {
        self.list_processes()
            .find(|process| process.state.index == index)
    }

    /// The processes are read in their order, so the crash concerns `read_process` or a later one.
    fn mark_unread_processes(&mut self, read_process: Option<ProcessIndex>) {
        let is_earlier =
            |process: &&mut Process| read_process.is_some_and(|index| index != process.state.index);
        for process in self.list_processes().skip_while(is_earlier) {
            let status = process.state.status;
            if !matches!(status, ProcessStatus::Stopped | ProcessStatus::Closed) {
                process.read_error.get_or_insert_with(|| {
                    "the engine crashed while this or another process was read; select one with --node"
                        .to_owned()
                });
            }
        }
    }
}

/// A value that is nested too deeply for the parser stays text.
fn parse_json(json: String) -> Value {
    serde_json::from_str(&json).unwrap_or(Value::String(json))
}
