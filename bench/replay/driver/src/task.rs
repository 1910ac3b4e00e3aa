//! Turns a workload's task into a plan, as it is parsed. Children are finished before their
//! parents, so no deep structure is ever held, walked or dropped.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use indexmap::IndexSet;
use kiln_replay_plan::{
    Child, Compile, MAX_HINTED_READS, MAX_INLINE_REST_BYTES, Place, Plan, Read, Rest,
};
use serde::Deserialize;

/// Each level of an inline plan is copied into every spec above it. Going by handle at this height
/// keeps a deep chain's specs linear in its depth.
const MAX_INLINE_HEIGHT: u32 = 64;

/// An object that must be stored before a task can run.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    /// One of the workload's objects, by its id.
    Object(Arc<str>),
    /// An encoded [`Rest`] that goes by handle.
    Rest(Arc<StoredRest>),
}

/// Bytes that are cheap to look up, however long they are.
#[derive(Debug, Eq)]
pub struct StoredRest {
    hash: blake3::Hash,
    pub bytes: Bytes,
}

impl PartialEq for StoredRest {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

impl std::hash::Hash for StoredRest {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.hash.hash(state);
    }
}

/// A task's arguments. They depend on the task alone.
#[derive(Debug, PartialEq, Deserialize)]
#[serde(try_from = "Written")]
pub struct Task {
    /// An encoded [`Plan`].
    pub plan: Vec<u8>,
    pub inputs: Vec<Input>,
    /// How many levels of descendants are inside `plan` itself.
    inline_height: u32,
}

/// A task as the file has it.
#[derive(Deserialize)]
struct Written {
    reads: Vec<(Arc<str>, u64, u64)>,
    compiles: Option<WrittenCompile>,
    stages: Vec<Vec<Task>>,
    reads_children: Option<bool>,
    cpu_ms: f64,
    out_bytes: u64,
    salt: u64,
}

#[derive(Deserialize)]
struct WrittenCompile {
    tree: Arc<str>,
    path: String,
    search: Vec<String>,
}

impl TryFrom<Written> for Task {
    type Error = String;

    fn try_from(written: Written) -> Result<Self, String> {
        let mut inputs = IndexSet::new();
        let mut place = |input| inputs.insert_full(input).0 as u32;
        let mut reads = Vec::with_capacity(written.reads.len());
        for (id, offset, len_bytes) in written.reads {
            let end = offset.checked_add(len_bytes).ok_or("a read ends past 2^64")?;
            reads.push(Read { input: place(Input::Object(id)), range: offset..end });
        }
        let later_reads = reads.split_off(reads.len().min(MAX_HINTED_READS));
        let compiles = written.compiles.map(|WrittenCompile { tree, path, search }| Compile {
            input: place(Input::Object(tree)),
            path,
            search,
        });
        let stages = (written.stages.iter())
            .map(|stage| stage.iter().map(|child| child.as_child(&mut place)).collect())
            .collect();
        let rest = encode(&Rest { reads: later_reads, compiles, stages });

        let heights = written.stages.iter().flatten().map(|child| child.inline_height + 1);
        let height = heights.max().unwrap_or(0);
        let (rest, inline_height) =
            if rest.len() <= MAX_INLINE_REST_BYTES && height < MAX_INLINE_HEIGHT {
                (Place::Inline(&rest), height)
            } else {
                let stored = StoredRest { hash: blake3::hash(&rest), bytes: rest.into() };
                (Place::Input(place(Input::Rest(Arc::new(stored)))), 0)
            };
        let plan = encode(&Plan {
            salt: written.salt,
            cpu: duration(written.cpu_ms)?,
            out_bytes: written.out_bytes,
            reads_children: written.reads_children.unwrap_or(false),
            reads,
            rest,
        });
        Ok(Self { plan, inputs: inputs.into_iter().collect(), inline_height })
    }
}

impl Task {
    fn as_child(&self, place_in_parent: impl FnMut(Input) -> u32) -> Child<'_> {
        Child {
            inputs: self.inputs.iter().cloned().map(place_in_parent).collect(),
            plan: &self.plan,
        }
    }
}

/// A time as the file gives it.
pub fn duration(ms: f64) -> Result<Duration, String> {
    // The bound keeps it safe to add to a clock's reading.
    match (0.0..1e12).contains(&ms) {
        true => Ok(Duration::from_secs_f64(ms / 1000.0)),
        false => Err(format!("{ms} ms is not a time that can be waited for")),
    }
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}

#[cfg(test)]
mod tests {
    use kiln_replay_plan::{Compute, Inputs, MAX_LISTED_INPUTS, Manner, Side};
    use kiln_types::{Handle, MAX_PAYLOAD_BYTES, Object, ObjectKind};
    use serde_json::{Value, json};

    use super::*;

    fn task(reads: Value, children: Vec<Value>) -> Value {
        json!({"reads": reads, "stages": [children], "cpu_ms": 1.5, "out_bytes": 3, "salt": 9})
    }

    fn parse(task: &Value) -> Task {
        Task::deserialize(task).unwrap()
    }

    #[test]
    fn a_child_gets_the_same_arguments_whatever_is_around_it() {
        let child = task(json!([["b", 1, 2], ["a", 3, 4]]), vec![]);
        let sibling = task(json!([["a", 0, 1], ["c", 0, 1]]), vec![]);
        let parent = parse(&task(json!([["z", 0, 1]]), vec![sibling, child.clone()]));

        let plan: Plan = postcard::from_bytes(&parent.plan).unwrap();
        let Place::Inline(rest) = plan.rest else { panic!("a small plan went by handle") };
        let rest: Rest = postcard::from_bytes(rest).unwrap();
        let Child { inputs, plan } = &rest.stages[0][1];
        let inputs: Vec<_> = inputs.iter().map(|&at| parent.inputs[at as usize].clone()).collect();
        let alone = parse(&child);
        assert_eq!((*plan, inputs), (&alone.plan[..], alone.inputs));
    }

    #[test]
    fn the_largest_inline_plan_fits_in_arguments() {
        let read = Read { input: u32::MAX, range: u64::MAX..u64::MAX };
        let plan = encode(&Plan {
            salt: u64::MAX,
            cpu: Duration::MAX,
            out_bytes: u64::MAX,
            reads_children: true,
            reads: vec![read; MAX_HINTED_READS],
            rest: Place::Inline(&[0; MAX_INLINE_REST_BYTES]),
        });
        let blob = |len_bytes| {
            let object = Object::from(Handle { kind: ObjectKind::Blob, len_bytes, hash: [0; 32] });
            kiln_replay_plan::Input::Blob(kiln_client::Blob::try_from(object).unwrap())
        };
        let inputs = Inputs::<_, ()>::Listed((0..MAX_LISTED_INPUTS as u64).map(blob).collect());
        let args = (
            serde_bytes::Bytes::new(&plan),
            inputs,
            Manner { compute: Compute::Sleep, side: Some(Side::Even), hints: true },
        );
        assert!(kiln_client::encode_args(&args).unwrap().size_bytes() <= MAX_PAYLOAD_BYTES);
    }

    #[test]
    fn a_wide_task_goes_by_handle() {
        let wide = parse(&task(json!([]), vec![task(json!([]), vec![]); 20_000]));
        assert!(wide.plan.len() < 100);
        assert!(matches!(wide.inputs[..], [Input::Rest(_)]));
    }
}
