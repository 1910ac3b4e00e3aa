//! The web page, in a real browser.

use std::net::TcpStream;

use serde_json::json;

use crate::{
    browser::Browser,
    harness::{Cluster, PROBES, Running, text, wait_until},
};

/// Submits as a person would, and gives the link that is printed.
pub fn submit_for_link(cluster: &Cluster, call: &[&str]) -> String {
    let mut submit = Running::start(&mut cluster.command(&[&["submit", &PROBES], call].concat()));
    assert!(submit.finish().0, "{}", submit.stderr());
    let stderr = submit.stderr();
    stderr.lines().find_map(|line| line.strip_prefix("watch it at ")).expect(&stderr).into()
}

/// Its `HOST:PORT`.
fn address(link: &str) -> &str {
    link.split('/').nth(2).unwrap()
}

#[test]
fn the_link_shows_a_job_as_it_runs_and_the_cluster_to_nobody_else() {
    let (cluster, mut browser) = (Cluster::start(), Browser::start());
    let link = submit_for_link(&cluster, &["child_says", "hello", "goodbye"]);
    let job = link.rsplit('/').next().unwrap();
    browser.open(&link);
    browser.wait_for(".title .pill", "running");
    browser.wait_for(".columns", "timer(3600000)");
    browser.wait_for(".columns", "It waits for other tasks");
    cluster.kiln(&["cancel", &format!("{job}/2")]).ok();
    browser.wait_for(".title .pill", "succeeded");
    browser.wait_for(".columns", "through 3 tasks");

    browser.click("nav a[href='#/nodes']", [0.5; 2]);
    browser.wait_for(".tiles", "3 of 3");
    browser.click("nav a[href='#/storage']", [0.5; 2]);
    browser.wait_for("tbody", "n2");
    browser.click("nav a[href='#/jobs']", [0.5; 2]);
    browser.wait_for("tbody", r#"child_says("hello", "goodbye")"#);
    assert_eq!(browser.errors, [""; 0]);

    let mut browser = Browser::start();
    for path in ["", "api/jobs", "0123456789abcdef0123456789abcdef/api/jobs"] {
        browser.open(&format!("http://{}/{path}", address(&link)));
        browser.wait_for("body", "This needs a token");
    }
    let again = submit_for_link(&cluster, &["nothing"]);
    assert_eq!(address(&again), address(&link), "one process serves every job");
}

#[test]
fn a_page_that_was_opened_outlasts_an_outage_and_an_unused_one_ends_with_its_cluster() {
    let (cluster, mut browser) = (Cluster::start(), Browser::start());
    let eve = cluster.path("eve");
    cluster.kiln(&["cluster", "add-user", "eve", "-o", &eve]).ok();
    let opened = submit_for_link(&cluster, &["echo", "before"]);
    browser.open(opened.split('#').next().unwrap());
    browser.wait_for("tbody", "before");
    let unused = submit_for_link(&cluster, &["nothing", "--cluster", &eve]);
    cluster.kiln(&["cluster", "down"]).ok();
    wait_until("the unused page ends", || TcpStream::connect(address(&unused)).is_err());
    cluster.up();
    cluster.run("echo after").ok();
    browser.wait_for("tbody", "after");
}

#[test]
fn a_picked_task_is_in_view_and_in_an_address_that_holds_no_token() {
    const IS_IN_VIEW: &str =
        "{ const box = document.querySelector('pre.error').getBoundingClientRect();
        box.top >= 0 && box.bottom <= innerHeight }";
    let (cluster, mut browser) = (Cluster::start(), Browser::start());
    browser.resize(1280, 500);
    let link = submit_for_link(&cluster, &["last_failure_first", "12"]);
    let (token, job) = (link.split('/').nth(3).unwrap(), link.rsplit('/').next().unwrap());
    browser.open(&link);
    browser.wait_for(".columns", "Critical path");
    browser.wait_for(".failed-tasks", "Tasks failed: 12");
    browser.evaluate("document.querySelector('.failed-tasks button').click()");
    browser.evaluate("document.querySelector('.failed-tasks tbody tr:nth-child(11)').focus()");
    browser.press("Enter");
    browser.wait_for(".columns > :last-child h2", "Task 11");
    wait_until("its card is in view", || browser.evaluate(IS_IN_VIEW) == true);

    let shown = text(&browser.evaluate("location.href"));
    assert!(shown.ends_with(&format!("/#/job/{job}/11")) && !shown.contains(token), "{shown}");
    browser.open("about:blank");
    browser.open(&shown);
    browser.wait_for(".columns", "Critical path");
    browser.wait_for(".columns > :last-child h2", "Task 11");
    assert_eq!(browser.errors, [""; 0]);
}

#[test]
fn a_second_run_lists_what_was_reused_and_why_the_rest_ran() {
    let (cluster, mut browser) = (Cluster::start(), Browser::start());
    let mut width = 3;
    cluster.run("order 3 100 false").ok();
    // Results become reusable shortly after their job.
    wait_until("a run reuses the first parts", || {
        width += 1;
        browser.open(&submit_for_link(&cluster, &["order", &width.to_string(), "100", "false"]));
        browser.wait_for("h1", &format!("order({width},"));
        browser.wait_for(".causes", "Cached tasks that ran");
        browser.text(".reused-tasks").contains("part(2, 100)")
    });
    assert!(browser.text(".causes tbody").contains("`width`"), "{}", browser.text(".causes"));
    assert_eq!(browser.errors, [""; 0]);
}

#[test]
fn a_message_in_colour_is_shown_without_its_escape_codes() {
    const MESSAGE: &str =
        "\x1b[01m\x1b[Ka.c:\x1b[m \x1b]8;;https://gcc.example/\x07bad\x1b]8;;\x07 code";
    let (cluster, mut browser) = (Cluster::start(), Browser::start());
    browser.open(&submit_for_link(&cluster, &["say_and_fail", MESSAGE]));
    for place in [".failure td + td", "pre.error", "pre.log"] {
        browser.wait_for(place, "a.c: bad code");
    }
}

#[test]
fn one_process_serves_a_credential_wherever_its_folder_is() {
    let cluster = Cluster::start();
    let [eve, copy] = ["eve", "copy"].map(|name| cluster.path(name));
    cluster.kiln(&["cluster", "add-user", "eve", "-o", &eve]).ok();
    assert!(std::process::Command::new("cp").args(["-r", &eve, &copy]).status().unwrap().success());
    let link = |folder: &str| submit_for_link(&cluster, &["nothing", "--cluster", folder]);
    let first = link(&eve);
    for folder in [format!("{copy}/../eve"), copy] {
        assert_eq!(address(&link(&folder)), address(&first), "{folder}");
    }
    assert_ne!(address(&submit_for_link(&cluster, &["nothing"])), address(&first));
}

#[test]
fn pins_and_the_audit_log_show_a_user_only_what_is_theirs() {
    let (cluster, mut browser) = (Cluster::start(), Browser::start());
    let eve = cluster.path("eve");
    cluster.kiln(&["cluster", "add-user", "eve", "-o", &eve]).ok();
    cluster.put(&cluster.write("unannounced", "bytes"));
    let mut open = |flags: &[&str]| {
        browser.open(&submit_for_link(&cluster, &[&["nothing"], flags].concat()));
        browser.wait_for(".title .pill", "succeeded");
        browser.click("nav a[href='#/pins']", [0.5; 2]);
        browser.wait_for("tbody", "module with");
        let pins = browser.text("tbody");
        browser.click("nav a[href='#/audit']", [0.5; 2]);
        wait_until("the audit log is shown or refused", || {
            browser.text("main").contains("Who did what") || !browser.text("#trouble").is_empty()
        });
        pins + &browser.text("body")
    };
    let (for_operator, for_eve) = (open(&[]), open(&["--cluster", &eve]));
    for secret in ["unannounced", "add credential"] {
        assert!(for_operator.contains(secret), "{for_operator}");
        assert!(!for_eve.contains(secret), "{for_eve}");
    }
    assert!(for_eve.contains("Only an operator"), "{for_eve}");
}

#[test]
fn what_a_guest_wrote_is_shown_as_text() {
    const MARKUP: &str = "<img id=planted src=x onerror=alert(1)>";
    let (cluster, mut browser) = (Cluster::start(), Browser::start());
    browser.open(&submit_for_link(&cluster, &["say_and_fail", MARKUP]));
    for place in ["h1", ".failure", "pre.error", "pre.log"] {
        browser.wait_for(place, MARKUP);
    }
    assert_eq!(browser.evaluate("document.querySelectorAll('#planted').length"), 0);
    let command = r"import('./task.js').then((it) => it.getCommand({ handle: 'blob-1', path: 'a\nrm $(b)' }))";
    assert_eq!(browser.evaluate(command), "kiln get blob-1 -o blob-1 # a_rm __b_");
    assert_eq!(browser.errors, [""; 0]);
}

#[test]
fn a_users_page_shows_no_job_of_another_and_none_once_they_are_revoked() {
    let (cluster, mut browser) = (Cluster::start(), Browser::start());
    let folder = cluster.path("ada");
    cluster.kiln(&["cluster", "add-user", "ada", "-o", &folder]).ok();
    let others = text(&cluster.run("echo secret").ok()["job"]);
    let link = submit_for_link(&cluster, &["echo", "mine", "--cluster", &folder]);
    let page = link.split('#').next().unwrap();
    browser.open(page);
    browser.wait_for("tbody", "mine");
    assert!(!browser.text("main").contains("secret"));
    browser.open(&format!("{page}#/job/{others}"));
    browser.wait_for("#trouble", "owner");

    let ask = "import('./common.js').then((it) => it.ask('jobs')).then(() => true, () => false)";
    assert_eq!(browser.evaluate(ask), true);
    cluster.kiln(&["cluster", "revoke", "ada"]).ok();
    wait_until("the page has no more answers", || browser.evaluate(ask) == false);
}

/// How smooth it is depends on the machine. What it depends on here is that a frame makes a few
/// calls to the canvas, and not one for each task.
#[test]
fn a_timeline_of_20000_tasks_is_drawn_in_a_few_calls_and_answers_the_mouse() {
    const COUNT_CALLS: &str =
        "for (const name of ['fillRect', 'strokeRect', 'fillText', 'clearRect']) {
        const pen = CanvasRenderingContext2D.prototype, plain = pen[name];
        pen[name] = function (...all) {
            window.calls = name === 'clearRect' ? 0 : window.calls + 1;
            plain.apply(this, all);
        };
    }";
    const IS_A_FIGURE_CUT: &str = "[...document.querySelectorAll('.tiles .card')].some((it) => it.scrollWidth > it.clientWidth)";
    const DO_MANY_ROWS_FIT: &str = "import('./timeline.js').then(({ Timeline }) => {
        const timeline = new Timeline();
        document.body.append(timeline.element);
        timeline.setLayout({ rows: Array(5000).fill([]), groups: [], colours: new Map() });
        const { rowPx, height } = timeline.frame;
        timeline.element.remove();
        return rowPx > 0 && 5000 * rowPx <= height;
    })";
    const PICTURE: &str = "document.querySelector('canvas').toDataURL()";
    let (cluster, mut browser) = (Cluster::start(), Browser::start());
    browser.resize(1280, 1000);
    browser.open(&submit_for_link(&cluster, &["fan", "20000"]));
    browser.wait_for(".tiles", "20,001 / 20,001");
    browser.wait_for(".columns", "Critical path");
    assert_eq!(browser.evaluate(IS_A_FIGURE_CUT), false);
    assert_eq!(browser.evaluate(DO_MANY_ROWS_FIT), true);
    browser.evaluate(COUNT_CALLS);
    for scrolled in [-900, 4000] {
        let before = browser.evaluate(PICTURE);
        let wheel = json!({ "type": "mouseWheel", "deltaX": 0, "deltaY": scrolled });
        browser.mouse("canvas", [0.6, 0.5], wheel);
        wait_until("the wheel zooms", || browser.evaluate(PICTURE) != before);
    }
    // Each label is a call, and about 1,800 could fit.
    let calls = browser.evaluate("window.calls").as_u64().unwrap();
    assert!((1..2_000).contains(&calls), "{calls} calls");

    let mut places =
        (0..).map(|step| [0.2 + 0.1 * f64::from(step % 7), 0.11 + 0.01 * f64::from(step % 88)]);
    wait_until("a click picks a task", || {
        browser.click("canvas", places.next().unwrap());
        browser.evaluate("new Promise(requestAnimationFrame)");
        browser.text(".columns > :last-child").contains("add(")
    });
    assert_eq!(browser.errors, [""; 0]);
}

#[test]
fn the_list_counts_every_live_job_and_says_where_it_stops() {
    let (cluster, mut browser) = (Cluster::start(), Browser::start());
    let link = submit_for_link(&cluster, &["timer", "3600000"]);
    (0..104).for_each(|_| _ = submit_for_link(&cluster, &["timer", "3600000"]));
    browser.open(link.split('#').next().unwrap());
    browser.wait_for(".tiles b", "105");
    browser.wait_for("main", "This list stops at 100.");

    let row = browser.text("tbody tr");
    browser.evaluate("void (window.row = document.querySelector('tbody tr'))");
    wait_until("the list is refreshed", || browser.text("tbody tr") != row);
    assert_eq!(browser.evaluate("window.row.isConnected"), true);

    browser.evaluate("document.querySelector('tbody tr:nth-child(80)').scrollIntoView()");
    let place = browser.evaluate("scrollY");
    assert_ne!(place, 0);
    browser.click("tbody tr:nth-child(80) td + td", [0.5; 2]);
    browser.wait_for("h1.mono", "timer");
    browser.evaluate("history.back()");
    wait_until("the list is back at its place", || browser.evaluate("scrollY") == place);
    assert_eq!(browser.errors, [""; 0]);
}

#[test]
fn a_search_finds_a_job_that_the_list_has_no_room_for() {
    let (cluster, mut browser) = (Cluster::start(), Browser::start());
    let link = submit_for_link(&cluster, &["echo", "old", "--name", "nightly-7"]);
    let page = link.split('#').next().unwrap();
    cluster.kiln(&["join", "nightly-7"]).ok();
    for word in ["second", "third"] {
        cluster.run(&format!("echo {word}")).ok();
    }
    browser.open(&format!("{page}#/jobs?count=1"));
    browser.wait_for("main", "This list stops at 1.");
    browser.click("main button", [0.5; 2]);
    browser.wait_for("main", "This list stops at 2.");
    assert!(!browser.text("tbody").contains("nightly-7"));

    browser.click("input[name=name]", [0.5; 2]);
    browser.call("Input.insertText", json!({ "text": "night" }));
    browser.wait_for("tbody", "nightly-7");
    assert!(!browser.text("tbody").contains("third"));
    browser.open(&format!("{page}#/jobs?name=night&state=failed"));
    browser.wait_for("main", "No job matches.");
    browser.open(&format!("{page}#/job/nightly-7"));
    browser.wait_for("h1.mono", "old");
    assert_eq!(browser.errors, [""; 0]);
}

/// Refreshes are counted by their requests, since a page that holds still shows none.
fn wait_for_a_refresh(browser: &mut Browser) {
    const ASKED: &str = "performance.getEntriesByType('resource').filter((it) => it.name.includes('/jobs?')).length";
    let enough = browser.evaluate(ASKED).as_u64().map(|it| it + 2);
    wait_until("the list is refreshed", || browser.evaluate(ASKED).as_u64() >= enough);
}

#[test]
fn a_click_opens_the_job_that_was_pressed_though_another_arrives() {
    let (cluster, mut browser) = (Cluster::start(), Browser::start());
    let link = submit_for_link(&cluster, &["echo", "pressed"]);
    browser.open(link.split('#').next().unwrap());
    browser.wait_for("tbody", "succeeded");
    let button = |kind: &str| json!({ "type": kind, "button": "left", "clickCount": 1 });
    browser.mouse("tbody a", [0.5; 2], button("mousePressed"));
    submit_for_link(&cluster, &["echo", "newcomer"]);
    wait_for_a_refresh(&mut browser);
    browser.mouse("tbody a", [0.5; 2], button("mouseReleased"));
    browser.wait_for("h1.mono", "echo");
    assert_eq!(browser.text("h1.mono"), r#"echo("pressed")"#);
    assert_eq!(browser.errors, [""; 0]);
}

#[test]
fn a_tap_opens_the_job_that_was_touched_though_another_arrives_before_its_click() {
    let (cluster, mut browser) = (Cluster::start(), Browser::start());
    let link = submit_for_link(&cluster, &["echo", "touched"]);
    browser.open(link.split('#').next().unwrap());
    browser.wait_for("tbody", "succeeded");
    let at_first_row = |kind: &str| {
        let event = format!(
            "new PointerEvent('{kind}', {{ pointerType: 'touch', bubbles: true, cancelable: true }})"
        );
        format!("document.querySelector('tbody a').dispatchEvent({event})")
    };
    ["pointerdown", "pointerup"].iter().for_each(|kind| _ = browser.evaluate(&at_first_row(kind)));
    submit_for_link(&cluster, &["echo", "newcomer"]);
    browser.wait_for("tbody a", "newcomer");
    browser.evaluate(&at_first_row("click"));
    browser.wait_for("h1.mono", "echo");
    assert_eq!(browser.text("h1.mono"), r#"echo("touched")"#);
}

#[test]
fn a_selection_stays_with_its_job_while_others_arrive_and_end() {
    const SELECT: &str = "getSelection().selectAllChildren(document.querySelector('tbody a'))";
    let (cluster, mut browser) = (Cluster::start(), Browser::start());
    let link = submit_for_link(&cluster, &["timer", "3600000"]);
    browser.open(link.split('#').next().unwrap());
    browser.wait_for("tbody", "timer(3600000)");
    // A press that opens nothing must not hold the list still for longer than it lasts.
    browser.mouse("tbody td + td", [0.5; 2], json!({ "type": "mousePressed", "button": "left" }));
    browser.mouse("h2", [0.5; 2], json!({ "type": "mouseReleased", "button": "left" }));
    browser.evaluate(SELECT);

    let newcomer = submit_for_link(&cluster, &["timer", "7200000"]);
    browser.wait_for("tbody tr", "timer(7200000)");
    assert_eq!(browser.evaluate("`${getSelection()}`"), "timer(3600000)");
    cluster.kiln(&["cancel", newcomer.rsplit('/').next().unwrap()]).ok();
    browser.wait_for("tbody tr + tr", "cancelled");
    assert_eq!(browser.evaluate("`${getSelection()}`"), "timer(3600000)");
    assert_eq!(browser.errors, [""; 0]);
}

#[test]
fn a_short_id_opens_a_job_whose_cancelled_tasks_are_shown_as_such() {
    const COLOUR_OF_EACH: &str = "import('./layout.js').then(({ layOut }) => {
        const attempts = [{ fate: 'cancelled', node: 'n0', began_ms: 0, ended_ms: 1, phases_ms: {} }];
        const { rows, colours } = layOut([...'abcdefg'].map((entrypoint) => ({ entrypoint, attempts })));
        return [rows[0][0].main, new Set(colours.values()).size];
    })";
    let (cluster, mut browser) = (Cluster::start(), Browser::start());
    let link = submit_for_link(&cluster, &["timer_flood", "8", "3600000"]);
    browser.open(&link[..link.len() - 24]);
    browser.wait_for(".tiles", "0 / 9");
    cluster.kiln(&["cancel", link.rsplit('/').next().unwrap()]).ok();
    browser.wait_for(".tiles", "Cancelled\n9");
    assert_eq!(browser.evaluate(COLOUR_OF_EACH), json!(["cancelled", 7]));
}

#[test]
fn a_job_names_its_slowest_task_and_says_which_rows_it_leaves_out() {
    let (cluster, mut browser) = (Cluster::start(), Browser::start());
    browser.open(&submit_for_link(&cluster, &["chain", "13"]));
    browser.wait_for(".columns", "These are the 10 longest of 14.");
    browser.wait_for(".columns .card + .card tbody", "chain(");
}

#[test]
fn a_log_is_whole_or_says_that_it_is_not() {
    let (cluster, mut browser) = (Cluster::start(), Browser::start());
    for (lines, is_whole) in [(400, true), (30_000, false)] {
        let link = submit_for_link(&cluster, &["count_after_gate", &lines.to_string()]);
        browser.open(&link);
        browser.wait_for(".tiles", "0 / 2");
        cluster.kiln(&["cancel", &format!("{}/1", link.rsplit('/').next().unwrap())]).ok();
        browser.wait_for(".columns .pill", "succeeded");
        browser.wait_for("pre.log", &format!("\n{}", lines - 1));
        assert_eq!(browser.text("pre.log").starts_with("0\n1\n"), is_whole);
        assert_eq!(browser.text(".columns").contains("only part of its log"), !is_whole);
    }
}

#[test]
fn a_live_log_stays_where_it_was_left_and_old_figures_are_marked() {
    const LEAVE: &str = "{ const log = document.querySelector('pre.log');
        log.scrollTo(0, 40); getSelection().setBaseAndExtent(log.firstChild, 0, log.firstChild, 4) }";
    const PLACE: &str = "[document.querySelector('pre.log').scrollTop, `${getSelection()}`]";
    const REFRESHES: &str = "performance.getEntriesByType('resource').filter((it) => it.name.includes('/task?')).length";
    let (cluster, mut browser) = (Cluster::start(), Browser::start());
    browser.open(&submit_for_link(&cluster, &["say_around_gate", &"word ".repeat(2000), "end"]));
    browser.wait_for("pre.log", &"word ".repeat(1999));
    browser.evaluate(LEAVE);
    let enough = browser.evaluate(REFRESHES).as_u64().map(|it| it + 2);
    wait_until("it is refreshed", || browser.evaluate(REFRESHES).as_u64() >= enough);
    assert_eq!(browser.evaluate(PLACE), json!([40, "word"]));

    cluster.kiln(&["cluster", "down"]).ok();
    browser.wait_for("main > [data-old]", "say_around_gate");
}
