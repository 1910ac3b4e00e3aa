//! A user who pins and unpins uploads, and who gives up on a slow request and changes their mind.

use std::time::Duration;

use kiln_audit_plan::Content;
use kiln_types::Handle;
use rand::{Rng, rngs::StdRng};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::Caller;
use crate::record::{Answer, Event, Problem, now_s};

const OBJECT_BYTES: u64 = 20_000;
pub const GIVES_UP_AFTER: Duration = Duration::from_millis(1_500);
const PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq)]
enum Request {
    Put,
    Pin,
    Unpin,
}

pub async fn run(mut caller: Caller, mut rng: StdRng, stopping: watch::Receiver<bool>) {
    while !*stopping.borrow() {
        let content = Content { seed: rand::random(), len_bytes: OBJECT_BYTES };
        match timeout(GIVES_UP_AFTER, caller.put(content)).await {
            Ok(Some(known)) => {
                if change_mind(&mut caller, known.blob.handle(), content, &mut rng).await {
                    caller.kept.lock().push(known);
                }
            }
            _ => reconnect(&mut caller).await,
        }
        sleep(PAUSE).await;
    }
}

/// Unpins and pins an upload in turn, and returns whether it is left pinned. A request that gets no
/// answer is followed only by its opposite, so that it would show if it took effect after that.
async fn change_mind(
    caller: &mut Caller,
    handle: Handle,
    content: Content,
    rng: &mut StdRng,
) -> bool {
    let mut is_pinned = true;
    for _ in 0..rng.random_range(4..12) {
        sleep(PAUSE).await;
        let request = match is_pinned {
            true => Request::Unpin,
            false if rng.random() => Request::Pin,
            false => Request::Put,
        };
        if !ask(caller, request, handle, content, GIVES_UP_AFTER).await {
            let opposite = if is_pinned { Request::Put } else { Request::Unpin };
            reconnect(caller).await;
            while !ask(caller, opposite, handle, content, Duration::MAX).await {
                sleep(PAUSE).await;
            }
            break;
        }
        is_pinned = !is_pinned;
    }
    is_pinned
}

async fn reconnect(caller: &mut Caller) {
    if let Ok(fresh) = caller.afresh().await {
        *caller = fresh;
    }
}

/// Returns whether the request was confirmed within `limit`.
async fn ask(
    caller: &Caller,
    request: Request,
    handle: Handle,
    content: Content,
    limit: Duration,
) -> bool {
    let (from_s, store) = (now_s(), caller.client.store());
    let call = async {
        Ok::<_, kiln_client::Error>(match request {
            Request::Put => store.put_bytes(content.bytes().into()).await.map(|_| true)?,
            Request::Pin => store.pin(handle, None).await?,
            Request::Unpin => store.unpin(handle).await.map(|()| true)?,
        })
    };
    let problem = |code: &str| Err(Problem { code: code.into(), message: String::new() });
    let answer: Answer<()> = match timeout(limit, call).await {
        Ok(Ok(true)) => Ok(()),
        Ok(Ok(false)) => problem("unknown_object"),
        Ok(Err(error)) => Err(error.into()),
        Err(_) => problem("abandoned"),
    };
    let (is_confirmed, keeps) = (answer.is_ok(), request != Request::Unpin);
    caller.recorder.note(from_s, Event::Pin { handle: handle.to_string(), keeps, answer });
    is_confirmed
}

/// Records a list of everyone's pins.
pub async fn list(caller: &Caller) {
    let from_s = now_s();
    let pins = caller.client.store().pins().await.map_err(kiln_client::Error::from);
    let answer = pins.map(|pins| pins.iter().map(|pin| pin.handle.to_string()).collect());
    caller.recorder.note(from_s, Event::Pins { answer: answer.map_err(Problem::from) });
}
