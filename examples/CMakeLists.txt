add_executable(assembly-editor assembly_editor/editor.cpp assembly_editor/main.cpp)
target_link_libraries(assembly-editor PRIVATE Strake::client Threads::Threads)
