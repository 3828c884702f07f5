internal sealed class CacheFolderTests : Fixture
{
    public void ASecondStartFetchesOnlyWhatHasChanged()
    {
        db.Update(tx =>
        {
            var random = new Random(1); // Objects that repeat would come compressed after a slow handshake.
            for (int i = 0; i < 1000; i++)
            {
                var bytes = new byte[1000 + i % 7];
                random.NextBytes(bytes);
                tx.Create(file, bytes);
            }
        });
        string folder = Path.Combine(Path.GetTempPath(), $"größe-{Guid.NewGuid():N}");
        long StartTool(string expected)
        {
            using Database tool = Database.Connect(Url(), new DatabaseOptions { Timeout = HangTime, CacheFolder = folder });
            Equal(1001, tool.View(view => view.Scan(file).Count()));
            Equal(expected, tool.View(view => view.Read(part).ToString()));
            return tool.Counters.BytesReceived;
        }
        long first = StartTool("steel");
        db.Update(tx => tx.Write(part, "bronze"));
        True(StartTool("bronze") < first / 10);
        Directory.Delete(folder, recursive: true);
    }
}
