//! Guesses which files a task will find, from what an earlier one like it found. This is only a hint.

use futures::{FutureExt, StreamExt, future::BoxFuture, stream};
use kiln_types::{Object, ObjectKind, Spec};

use crate::{
    ObjectReader, ObservationRecord, TrieNode,
    record::{MAX_DEPTH, object_of},
};

/// Each level of folders then takes a few round trips, where the task would take one for each name.
const NAMES_AT_ONCE: usize = 16;

/// Looks up the names of `record` in the arguments of `spec`, and calls `found` with each file.
pub async fn find_expected_files(
    record: &ObservationRecord,
    spec: &Spec,
    objects: &impl ObjectReader,
    found: &(dyn Fn(&Object) + Sync),
) {
    let (walk, args) = (Walk { objects, found }, record.args.open().unwrap_or_default());
    let visits = args.children.iter().zip(&spec.args.objects);
    let visits = Vec::from_iter(visits.map(|(node, object)| walk.visit(node, object, 0)));
    stream::iter(visits).buffer_unordered(NAMES_AT_ONCE).collect().await
}

struct Walk<'a, O> {
    objects: &'a O,
    found: &'a (dyn Fn(&Object) + Sync),
}

impl<O: ObjectReader> Walk<'_, O> {
    fn visit<'a>(
        &'a self,
        node: &'a TrieNode,
        object: &'a Object,
        depth: usize,
    ) -> BoxFuture<'a, ()> {
        async move {
            if object.handle.kind == ObjectKind::Blob {
                return (self.found)(object);
            }
            let body = node.body.as_ref().filter(|_| depth < MAX_DEPTH);
            let children = body.and_then(|it| it.open()).unwrap_or_default().children;
            let visits = Vec::from_iter(children.iter().map(async |child| {
                let item = self.objects.lookup(object, child.name).await.ok().flatten();
                if let Some(inner) = item.as_ref().and_then(object_of) {
                    self.visit(child, inner, depth + 1).await;
                }
            }));
            stream::iter(visits).buffer_unordered(NAMES_AT_ONCE).collect().await
        }
        .boxed()
    }
}
