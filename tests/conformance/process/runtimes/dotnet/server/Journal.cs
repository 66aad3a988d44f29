using System.Runtime.InteropServices;
using System.Text;

/// <summary>A file with one change on each line.</summary>
class Journal
{
    static readonly TimeSpan PollTimeout = TimeSpan.FromMinutes(4);

    readonly FileStream log = new("changes.log", FileMode.OpenOrCreate);
    readonly List<string> changes;
    readonly bool isSynced;
    TaskCompletionSource nextCommit = CreateCommitSignal();

    public Journal(bool isSynced)
    {
        this.isSynced = isSynced;
        // A power loss can leave an incomplete line, and zeros for a sector that it has lost.
        var text = new StreamReader(log).ReadToEnd().Split('\0')[0];
        text = text[..(text.LastIndexOf('\n') + 1)];
        changes = [.. text.Split('\n').SkipLast(1)];
        log.SetLength(Encoding.UTF8.GetByteCount(text));
        // .NET cannot sync a directory.
        SyncDisk();
    }

    public void AddChanges(IEnumerable<string> batch)
    {
        lock (changes)
        {
            var added = batch.Except(changes).ToList();
            added.ForEach(change => log.Write(Encoding.UTF8.GetBytes(change + '\n')));
            log.Flush(flushToDisk: isSynced);
            changes.AddRange(added);
            nextCommit.SetResult();
            nextCommit = CreateCommitSignal();
        }
    }

    public async Task<string[]> WaitForChanges(int cursor)
    {
        Task commit;
        lock (changes)
        {
            commit = cursor < changes.Count ? Task.CompletedTask : nextCommit.Task;
        }
        await commit.WaitAsync(PollTimeout).ConfigureAwait(ConfigureAwaitOptions.SuppressThrowing);
        lock (changes)
        {
            return [.. changes.Skip(cursor)];
        }
    }

    static TaskCompletionSource CreateCommitSignal() => new(TaskCreationOptions.RunContinuationsAsynchronously);

    [DllImport("libc", EntryPoint = "sync")]
    static extern void SyncDisk();
}
