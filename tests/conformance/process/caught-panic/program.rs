//! A server that outlives the panic of one of its threads, as one on tokio does.

fn main() {
    let mode = std::env::args().nth(1).unwrap();
    if mode != "default_hook" {
        std::panic::set_hook(Box::new(|_| eprintln!("request failed")));
    }
    let transfer_control = |_| {
        drop(std::panic::catch_unwind(|| {
            std::panic::resume_unwind(Box::new(0))
        }))
    };
    (0..5_000).for_each(transfer_control);
    if mode == "no_panic" {
        std::thread::sleep(std::time::Duration::from_secs(1));
        std::process::exit(7);
    }
    let _ = std::thread::spawn(|| panic!("on request")).join();
    loop {
        std::thread::park();
    }
}
