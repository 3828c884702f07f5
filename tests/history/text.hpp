#pragma once
#include <filesystem>
#include <fstream>
#include <mutex>
#include <string_view>

#include "history/events.hpp"

// Histories as text, one event a line. Times are in nanoseconds, keys and values in hexadecimal.
//
//   strake-history 1
//   attempt MACHINE PROCESS BEGIN END ID|- [KIND SPACE INDEX=VALUE, as in ro1a=7f]...
//   answer MACHINE AT ID committed|aborted COMMIT|-
//   silence MACHINE PROCESS FROM UNTIL
//   obstruction MACHINE HOLDER FROM UNTIL
//   holding MACHINE PROCESS OBJECT ASKED GRANTED CONFIRMED
//   refusal MACHINE PROCESS OBJECT FROM UNTIL
//   save MACHINE PROCESS OBJECT DRAFT CLAIMED FURTHER ID
//   telling MACHINE PROCESS BEGIN OBJECT... OBJECT@COMMIT... pPROCESS@COMMIT...
//   tenure MACHINE PROCESS OBJECT FROM UNTIL
//   revision c|d|l MACHINE PROCESS BEGIN END COMMIT ID...
//   retrospect PROCESS COMMIT [operations, as in an attempt]...
//   comparison PROCESS FROM TO SPACE INDEX:KIND...
//   complaint TEXT
namespace strake::history {

[[nodiscard]] std::string to_line(const Event& event);
[[nodiscard]] Event parse_line(std::string_view line);  // Throws std::invalid_argument.

// Adds a file's events to `history`. A last line that a kill cut short is ignored.
// Throws std::invalid_argument, naming the file and line.
void read_file(const std::filesystem::path& path, History& history);

// Writes a new file from any thread. What append() has written survives a kill of the process.
class FileWriter {
 public:
  explicit FileWriter(const std::filesystem::path& path);
  void append(const Event& event);

 private:
  std::mutex mutex_;
  std::ofstream file_;
};

}  // namespace strake::history
