//! Shows, without syncsim, that an undo of a mark also reverts the mark of another author on other text.

use loro::{ExportMode, LoroDoc, LoroResult, UndoManager};

fn send_updates(sender: &LoroDoc, receiver: &LoroDoc) -> LoroResult<()> {
    sender.commit();
    receiver.import(&sender.export(ExportMode::all_updates())?)?;
    Ok(())
}

fn main() -> LoroResult<()> {
    let [author, peer] = [LoroDoc::new(), LoroDoc::new()];
    let text = author.get_text("body");
    text.insert(0, "abcd")?;
    text.mark(0..4, "bold", true)?;
    author.commit();
    let mut undo_manager = UndoManager::new(&author);
    text.unmark(2..4, "bold")?;
    send_updates(&author, &peer)?;
    peer.get_text("body").unmark(0..2, "bold")?;
    send_updates(&peer, &author)?;
    undo_manager.undo()?;
    let bold_text = text.to_delta().into_iter().filter_map(|delta| {
        let (text, attributes) = delta.into_insert().ok()?;
        attributes?.contains_key("bold").then_some(text)
    });
    println!("expected cd, actual {}", String::from_iter(bold_text));
    Ok(())
}
