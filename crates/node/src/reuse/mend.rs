//! Completes a stored result from the arguments of the task that would reuse it.
//!
//! A result may be a part of its task's arguments, or a new tree that links to such parts. If those
//! copies have gone with their upload, the new task's arguments have others.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::BoxFuture;
use kiln_store::{Durability, Lender, Scratch, Store};
use kiln_types::{Handle, Item, Object, ObjectKind, Spec};

/// A deeper tree is computed again.
const MAX_DEPTH: usize = 32;

struct Mender<'a> {
    store: &'a Store,
    user: &'a str,
    arguments: &'a [Object],
    /// Where trees are written again, with other links and so with the same handles.
    scratch: Scratch,
}

/// Returns durable copies of all of `objects`, given those that could be `adopted` as they were.
pub(super) async fn mend(
    store: &Store,
    user: &str,
    spec: &Spec,
    objects: &[Object],
    adopted: Vec<Option<Object>>,
) -> Option<Vec<Object>> {
    let scratch = store.scratch_for(user.into());
    scratch.stop_waiting_for_room();
    scratch.set_lender(Lender::Holds(store.date_holds().await.epoch));
    let mender = Mender { store, user, arguments: &spec.args.objects, scratch };
    let (objects, has_written) = mender.complete(objects, adopted, 0).await?;
    match has_written {
        true => Some(mender.scratch.persist(&objects, Durability::Result).await.ok()?.0),
        false => Some(objects),
    }
}

impl Mender<'_> {
    /// Also says whether it has written any tree.
    async fn complete(
        &self,
        objects: &[Object],
        adopted: Vec<Option<Object>>,
        depth: usize,
    ) -> Option<(Vec<Object>, bool)> {
        let gone = objects.iter().zip(&adopted).filter(|it| it.1.is_none());
        let others = self.adopt_from_arguments(gone.map(|it| it.0.handle).collect()).await?;
        let (mut whole, mut has_written) = (Vec::with_capacity(objects.len()), false);
        for (old, adopted) in objects.iter().zip(adopted) {
            let found = adopted.or_else(|| others.get(&old.handle).cloned());
            has_written |= found.is_none();
            whole.push(if let Some(found) = found {
                found
            } else {
                self.rewrite(old, depth).await?
            });
        }
        Some((whole, has_written))
    }

    async fn adopt_from_arguments(
        &self,
        mut wanted: BTreeSet<Handle>,
    ) -> Option<BTreeMap<Handle, Object>> {
        let mut found = Vec::new();
        found.extend(self.arguments.iter().filter(|it| wanted.remove(&it.handle)).cloned());
        for tree in self.arguments.iter().filter(|it| it.handle.kind == ObjectKind::Tree) {
            let inside = self.store.find_within(tree, &wanted).await.ok()?;
            found.extend(inside.into_iter().filter(|it| wanted.remove(&it.handle)));
        }
        let adopted = self.store.adopt(self.user, &found).await.into_iter().flatten();
        Some(adopted.map(|it| (it.handle, it)).collect())
    }

    fn rewrite<'a>(&'a self, tree: &'a Object, depth: usize) -> BoxFuture<'a, Option<Object>> {
        Box::pin(async move {
            if tree.handle.kind != ObjectKind::Tree || depth == MAX_DEPTH {
                return None;
            }
            let mut entries = self.store.list(tree, None, usize::MAX).await.ok()?;
            let places = Vec::from_iter(entries.iter_mut().filter_map(|it| match &mut it.item {
                Item::File { object, .. } | Item::Folder(object) => Some(object),
                Item::Symlink(_) => None,
            }));
            let children = Vec::from_iter(places.iter().map(|it| Object::clone(it)));
            let adopted = self.store.adopt(self.user, &children).await;
            let (whole, _) = self.complete(&children, adopted, depth + 1).await?;
            places.into_iter().zip(whole).for_each(|(place, whole)| *place = whole);
            // A listing is cut short if it is long, and leaves out hard links.
            self.scratch.make_tree(entries).await.ok().filter(|it| it.handle == tree.handle)
        })
    }
}
