// The server of ../../../node, on ASP.NET Core with its default host, logging and file watchers.

using System.Text.Json;

var application = WebApplication.CreateBuilder(args).Build();
var journal = new Journal(isSynced: application.Configuration["defect"] != "no_sync");
application.MapPost("/push", (JsonElement changes) =>
{
    journal.AddChanges(changes.EnumerateArray().Select(change => change.GetRawText()));
    return "[]";
});
application.MapPost("/pull", async (JsonElement cursor) =>
    $"[{string.Join(',', await journal.WaitForChanges(cursor.GetInt32()))}]");
application.Run();
