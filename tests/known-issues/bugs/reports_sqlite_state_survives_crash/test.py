"""SQLite's locks and WAL index survive a crash if no destructor closes the connection."""

from support.files import replace_text
from support.rust import create_sqlite_example, run_rust_engine

SERVER_SOURCE = """    struct Server {
        _database: std::rc::Rc<Connection>,
        callback: std::cell::OnceCell<Box<dyn Fn()>>,
    }
    let database = std::rc::Rc::new(database);
    let server = std::rc::Rc::new(Server {
        _database: database.clone(),
        callback: Default::default(),
    });
    let reference = REFERENCE;
    server.callback.get_or_init(|| Box::new(move || drop(reference.clone())));
"""


def test_behavior(is_control: bool) -> None:
    create_sqlite_example()
    # The server owns a callback that refers to the server. Both live as long as the process.
    reference = "std::rc::Rc::downgrade(&server)" if is_control else "server.clone()"
    anchor = "    runtime::serve_requests("
    replace_text(
        "engine/src/backend.rs", anchor, SERVER_SOURCE.replace("REFERENCE", reference) + anchor
    )
    run_rust_engine(40).expect_pass(
        symptom="database is locked|disk image is malformed|disk I/O error"
    )
