//! A server that outlives the panic of one of its threads, as one on tokio does.

fn main() {
    let _ = std::thread::spawn(|| panic!("on request")).join();
    loop {
        std::thread::park();
    }
}
